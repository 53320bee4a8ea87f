# Changes to tests, for steadiness and time

No assertion, limit, workload or seed changed.

| test | change | why |
| --- | --- | --- |
| `LiveSourcesIT.softflowdExportsIntoAListener`, version 9 | The listener's clock stands still until the datagrams have been read | Version 9 states whole seconds, so its flows are placed by their arrival. The test allows 1 ms, and so took any wait for a core to be an error. On busy cores it failed 3 runs of 9, and then none of 65. The clock now errs early by softflowd's start-up, which would hide a lateness of as few milliseconds |
| The labs of `RotatingPortTraffic`, `ConsoleLab`, `WindowsIT`, `CustomersIT` and `EditIT` | `LabSpec.lightLoad()`: no optimising compiler, warm-up or vector loops | Their traffic is small, and [compilers took up to half of their time](../test-lanes.md#less-work-not-better-packing). `RunbookIT` ran for 181 of its 240 s. What is given up is that these tests also ran the warm-ups. `FailoverIT`, `RollingChangesIT`, `ScenariosIT`, `DeployIT` and others still do |

A second reader, by reading only, found the first change as strict, no assertion changed by the second, and no fault of safety in [the log's new start](../starting-on-slow-disks.md).
They noted that a cold first merge can give `no_data` on busy cores, which labs without a warm-up risk more. They also objected that `PemFiles` now has two ways to read a key. It stays, since one way alone would be slower or refuse keys that work today.
