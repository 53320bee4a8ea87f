# K-213. At full size six first answers had no switch

**Not reproduced, and not tried in its own setting.** A lead from [one run](../switch-process.md) with cold, real switches on a host that withheld about three cores.

[Twelve recorded storms](../runs/twelve-storms-with-two-killed.md) of 4,000 switches had no epoch with under 2,424 of them. But recorded switches are never cold and need few processors, so those runs say nothing about [R-10](R-10-cold-switches-starve-coordinators.md), the likely cause.
