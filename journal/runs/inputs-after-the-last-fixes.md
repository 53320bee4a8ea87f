# Inputs on real processes, after the last fixes

These are the independent testers' cases and surveys, each run once on two shared cores. Routers are scripted, and probes and tcpdump real.

| at `26db179b` | result |
| --- | --- |
| 39 cases of earlier bugs, each with its control | all pass |
| 26 cases of vendors' exports | none wrong, and no healthy one `missing` |
| 14 publicly reported exporters | none wrong. Two firewalls' formats are not read, and Nokia's needs a line ([I-606](../bugs/I-606-interval-and-space.md)) |
