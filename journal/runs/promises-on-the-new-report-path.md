# The five promises, with early counts and a drained site

An independent tester ran `44286660` on real processes, in network namespaces. Each cluster had 3 to 7 cores of a machine at a load of 65 to 120.
**No answer was wrong, and no report was lost. Three of the four runs broke the deadline.** The host withheld up to 92% of those cores for seconds at a time, and many late epochs fall in such times. Not all were traced, so these runs do not show that the deadline holds.

## With `lab chaos --isolate`

All had `--workload demo,switches=25`. A figure is the checks that failed, of those made.

| run | `BOUND` | `EXACT_TOTAL` | `FINAL` | `NOT_LOST` | `DEADLINE` | `CONTRIBUTORS` | `LATE_REPORTS` | `OK` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 104, five voters, 14 faults ([K-201](../bugs/K-201-missing-at-an-outages-end.md)) | 0 of 33,943 | 0 of 25,126 | 0 of 55,407 | 0 of 101 | 51 of 334 | 23 of 70 | 10 of 104 | 2 of 50 |
| seed 88121, three sites 90 ms apart, windows, 6 faults | 0 of 6,794 | 0 of 5,320 | 0 of 12,808 | 0 of 45 | 16 of 135 | 7 of 48 | 1 of 57 | 4 of 40 |
| seed 51903, five voters, three sites, 100 queries, 3 faults | 0 of 1,958 | 0 of 1,397 | 0 of 6,177 | 0 of 15 | 0 of 83 | 0 of 18 | 0 of 28 | 0 of 11 |

The third run, which passed, had seven cores but lasted only 18 epochs. `READABLE` and `HEARTBEAT` failed in the first two as well, and `OVERDUE` in the first (10 of 26). That run's worst wait was 62 s: the host withheld 65 to 79% of its cores from one close until every coordinator was killed, 5 s later.

- In that run a leader logged one error from Ratis, `available = -2 < 0` in `PendingRequests`, while it handed over the lead. It went on, and its answers were the others'. It looks like a reply that raced with the step-down, and was not reproduced.
- Seed 40417, with five voters, three sites, `--windows` and `--queries 100`, checked nothing. The mix had filled an uplink, so a window's query got a 422, and `lab chaos` stops at that with a stack trace.

## With another client and oracle

Three coordinators in three sites had 162 switches, whose scattered ids made the lists long. Twelve replayed 900,000 address pairs an epoch between them, for five queries: two distinct counts and three shares, one of each with a window.
A line that was added to `Reducer` showed that early counts were used in 38 of 59 epochs, and kept counts in the revisions of 7.

Processes of switches were paused across closes, one was killed in mid-epoch, and so was a coordinator, which makes each new connection begin its tunings anew. A site was drained and resumed, a coordinator was killed while a revision was owed, and a site was cut off for 13 s.

- All 292 answers that were owed came, with 160 revisions, each over strictly more reports. All 30,771 intervals held the true value, all 270 totals were exact, and no key was wrongly listed or left out.
- Only the killed switches are missing from a last revision, in the ten epochs from their backlog to their return.
- A stream with `switches=once` was opened 96 times, on each coordinator in turn, after 1 to 9 answers. It gave the same 452 events as the three plain streams, and no answer came before its lists.
- Eleven epochs were late at every coordinator, nine of them in a row while 40 to 92% of the cores were withheld. Three first answers were `no_data`, and were revised. Some revisions took 44 s.

## The changed tests

No test that changed between `118fae26` and this build was eased. Nearly all the changes add cases.

- `MergeTest` now adds the early counts to the bytes that it compares, and `ReportFuzzer` compares a buffer in place of an array. Both are as strict.
- `LargeEpochTest`, `GatedAnswersTest`, `LinkPlansTest`, `SiteOutagesTest` and `LostReportsTest` share their set-up with new cases, and the old ones keep their values.
- The simulation counts a majority among the voters, which are all the coordinators in the old scenarios. In `MANY_SITES` it also demands the deadline through the loss of a site.
- `FloodedTraffic` has more calm epochs at its end, from another generator, so its floods are the same.

Reading the changes to early counts, differences of tunings, heartbeats, stand-ins, pacing and the stream showed no way to a wrong answer.
Nothing here had an epoch large enough for copies to yield, a narrow link, or more than five coordinators.
