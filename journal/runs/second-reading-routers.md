# A second reading of late exports and the checks of probes

A reader who had not written them read the changes from `daf08ce4` to `350f53c7`, and ran nothing.

| [changed test](test-changes-routers.md) | verdict |
| --- | --- |
| a batch that slips, and batches held off the period | stricter: both were limits, and are now caught |
| a silent domain; a rate stated seldom; the timeouts in the advice | as strict. They still assert the true counts, and the new causes follow from the longer wait |
| I-28, within a tenth | accepted. The sampler is random, and a double count would still fail |
| I-17, a probe on a slow link | **The workload was eased:** the probe now sends templates every 10 s. The reason holds, since nothing within 90 s shows that its last datagram was not lost. But the original healthy probe is still `missing`, so the bug is narrowed and not gone |

No wrong count was found in the collector, the listener, the sFlow balances, the watch on local probes, or the coordinators' longer window.
One rule gives up a guard on purpose. After 89 s an epoch is sealed although no options followed its last long flow, so a rate that changed late in that flow is miscounted, where the switch used to be `missing`.
Its two histories are equal until the seal, the second is an ordinary router, and it is in [the limits](../../docs/reference/input-limits.md). Accepted.
