# The five promises, on 0.2.0

An independent tester ran `27247e39d` on real processes, with new seeds. **No check failed in 32 faults**, and no run was repeated. Reading found a gap in the fix of L-972.

## With `lab chaos --isolate`

Three clusters ran at once, on eight cores each. The host withheld 3% of the machine on average, and at most 14% in any 5 s. A figure is the checks that failed, of those made.

| run | `BOUND` | `EXACT_TOTAL` | `FINAL` | `NOT_LOST` | `DEADLINE` | `CONTRIBUTORS` | `OFFER` | longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 941103, five voters, three sites 60 to 200 ms apart, 12 faults | 0 of 18,756 | 0 of 13,647 | 0 of 30,352 | 0 of 44 | 0 of 209 | 0 of 47 | 0 of 3 | 2,662 ms |
| seed 941207, three voters, windows, lists and edits, 10 faults | 0 of 1,853 | 0 of 1,263 | 0 of 7,524 | 0 of 37 | 0 of 89 | 0 of 31 | 0 of 5 | 1,802 ms |
| seed 941311, three voters, 10 faults of disks, restarts and clocks | 0 of 10,317 | 0 of 8,364 | 0 of 17,948 | 0 of 5 | 0 of 83 | 0 of 26 | 0 of 5 | 1,823 ms |

The longest wait came between a minority's cut and a one-way cut between sites. No run had a sole voter, a forced start, live input, an attacker or a large epoch, and none made the check `NO_MAJORITY`.

## A second reading

**A sole voter's witness** (`27247e39d`, [L-972](../bugs/L-972-a-switch-that-disagrees-is-a-witness.md)). It delays only a sole voter's beginning after a forced start or a restore. That waits, with no warning about the clocks, for as long as half of the switches or fewer are heard and they are ahead.
More switches end the wait, and so does a corrected clock while a switch is heard.

But a non-voter passed those switches on as a witness to a voter that had restarted. We drove two `ClusterTime` objects, not processes, with clocks 25 s slow and 5 of 20 switches heard. A figure is the timings, of 100, in which the voter could have begun, each time for 5 s:

| code | the log has counted switches | without a restart | with one |
| --- | --- | ---: | ---: |
| `27247e39d` | no | 0 | 100 |
| `fc993a9e3` | no | not tried | 0 |
| `fc993a9e3` | yes, and the proven time was carried, as without a reboot | 0 | **100** |

So `fc993a9e3` closes only the first case. A carried time that is ahead also proves a slow clock. Without its condition `installed == 0` the last figure is 0 too, but we ran no other test on that. `f9e5321b` then removed that condition for a sole voter, and its test has the case.

**A distinct count's traffic** (`635ffa62e`). Stored answers are not rewritten. One without the two new fields reads as if they equalled the old ones, and they are written only if they differ. A window's saved summary reads likewise. The new floor does not put a window's keys into one epoch's traffic.

**The changed tests.** Those of `6832ee95f` are stricter: four now show that nothing is sent early, and one that was marked as failing now demands the exact key.
`1939f03f7` removed a test that demanded the very behaviour that lost a report. Its replacement demands whole, `ok` answers after two failures, and the older test beside it keeps its delay and its assertions.
