# A second reader on shedding, admission and alerts

The fixes of R-2, S-7, A-3, Q-2, Q-6, Q-7, Q-11, PF-11, A-7, A-8, A-9, A-11, PF-8 and PF-10. Everything ran on four cores of a shared machine, at a load average of 30 to 70.

## What broke

- **[S-7](../bugs/S-7-burst-before-the-close.md) survived.** A burst of 1.2 to 2.5 s that turned from count to count put the seal up to 2.04 s after the close. This is fixed.
- **Its fix degraded bystanders.** In 6 of 87 random floods, a count that the flood did not match was degraded inside its envelope. Now it is in 1 of them. What remains is open, and has a marked test.
- **[A-9](../bugs/A-9-ended-attack-is-blackholed.md)'s cap could drop the end of a lease.** This is fixed.

## What held

- **Bounds.** 150 random floods and bursts, and 87 of them again after the changes, went through two meters and the merge. Up to four answers of each were compared with exact counts, and none was wrong.
  A switch that was forced to discard reports contributed to no answer. `SheddingTest` keeps such cases.
- **Storms.** `lab study envelope --workload wide,seed=1,switches=100 --epochs 1 --unchecked` gives the same rows before and after the changes. With all switches, both ran out of a 6 GB heap after an equal first row.
- **The mix of 500, on real processes with 16 switches.** One by one, 499 were admitted on an idle network (traffic began before the last), and 427 under traffic. Every answer that was read was `ok`.
  When all 500 were sent at once to new coordinators, 139 to 440 got a 503; where its text was read, the log had not replied in time or the node was behind. `71beb445` gave 152 to 185, beside 139 to 309 in the same set-up.
  With idempotency keys and retries, an idle network admitted all 500 in 10 s, each once.
- **An old log.** `71beb445` saved 2,400 queries and 30 cancels, and was killed. All three new coordinators listed the same queries and envelopes, and the last query's answer was `ok`. A new measurement was refused.
- **One operator,** by reading: the default quota of 50 queries takes at most 2.4% of the measurements. A share of the fleet counts them against all counters, so an owner with a share of about 0.57 and no low limit on queries can take all 2,048.
  A query that uses another's list can keep that list from growing past 20,000 keys of the query, as it already could for the switches' budgets. The refusal names the query.
- **Alerts.** `AlertsIT` and `MitigationIT` pass. A-3, Q-7, Q-11, PF-11, A-7, A-8, A-11, PF-8 and PF-10 were read, and nothing was found. No fix was reverted: the cases that had been marked as expected to fail are the evidence that they fail without it.

## Changed tests

| test | verdict |
| --- | --- |
| `BurstAtTheCloseTest`, `ExtremeQueryBoundTest` and `KnownGapsTest`, split into plain cases | As strict: every row and assertion was kept |
| `LargeStateTest`'s loop | The same behaviour |
| `SpreadFloodTest` | Stricter |
| The two cases that were disabled | Both run now. The one with seeds 49 to 64 passes over violations about contributors, which that scenario did not check before either |
| `.ci/run`'s excuse for skips | Sound: only an abort whose message begins with a bug's id passes |
| `AlertDeliveryTest`'s wait | As strict, and it removes the cause: once the retry is counted, it has been timed by the clock as it was before. Each case passed 15 times in a row on busy cores |
