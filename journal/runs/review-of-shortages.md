# Review of the last fixes for a shortage of processors

A second reader tried to break the last fixes of [R-10](../bugs/R-10-cold-switches-starve-coordinators.md), K-3 and K-16, by comparing ordinary cases with `fde09d94`. All but the cold clusters ran in the simulation.
*Brief stalls* hold every coordinator for 220 ms, twice an epoch, which is the least that counts as a shortage.

## What broke

| case | `fde09d94` | with the fixes | now |
| --- | --- | --- | --- |
| brief stalls, quick merges, and a switch returns with six epochs | all revised in 5 s | one every 5 s, so over 30 s | 5 s |
| brief stalls, and one late merge | the next epoch is whole | one to four more have one coordinator's share | the next is whole |
| brief stalls, late merges, and then merges of 1.3 s | whole again at once (after one late merge) | one share to the end of the run, since revisions took over 5 s | a merge is tried after six epochs |
| a filling disk, slow merges, and a switch returns with five epochs ([K-1](../bugs/K-1-keys-and-answers-expire-early.md)) | not run | 10.2 s, where it took 6.8 s with room on the disk | under 10 s |
| no right to raise priorities | all threads equal | only the compilers were changed, and slowed | all threads equal |

Each has a test in `ShortOfProcessorsTest` that fails without its change, or for the last in `LaunchScriptTest`. Two late merges amid stalls still cost up to six more epochs their switches, which they did not at `fde09d94`.
**The runs with 700 switches were not repeated.** A real overload is now known one epoch later, and one epoch in seven tries a merge in vain.

Cold clusters of 3 coordinators and 16 switch processes shared two cores, without `CAP_SYS_NICE` or scheduling groups, at a load of 60 to 70. With slowed compilers, one run had two late epochs of seven (3.04 and 3.15 s), and the other none.
Neither run of `fde09d94` had one. That proves little, and other tests shared the machine, but nothing was gained for the risk. The JVM's warning goes to its standard error.

## What held

- **No needless election.** On paced links that drop packets, at 70% and 30% of the traffic, 12 runs of 8 epochs had none, as before.
- **A coordinator that freezes in a shortage** costs no more deadlines, but some switches. In 40 seeds with stalls of up to 300 ms, 14 of 120 epochs were late, against 18. The three epochs had 59, 80 and 84% of the switches, against 68, 87 and 93%.
  With brief stalls there was no difference. Those runs came before the last change to the skipped merges.
- **Priority inversion** was only reasoned about. The report thread shares little but queues with the workers. A slowed compiler can delay a safepoint, which was not measured.
- No promise in the docs was weakened.

The second merge that hopelessness needs, older epochs with no worker and `mayHaveDropped` now have unit tests. The later `no_data`, the slimmer relays and credit's cutoff still have none.

## Changed tests

- `aLeaderThatFreezesOnPacedLinksCostsNoDeadline` has all its 20 cases, 380 more and the same assertion, so it is stricter.
- `WorkersTest`, `SharedMeasurement` and `SpreadFloodTest` only follow new signatures, with the same meaning.
- `aCardThatHasDroppedIsGivenTimeToCountForAMinute` **was wrong,** since a pipe must be back within three epochs of a fault. Its replacement keeps the late count, and `oneDropCostsItsOwnEpochAndTheFirstAnswerOfOneMore` the end of the wait.
  It lost the case of drops that recur, which `aCardThatDropsEveryHalfMinuteIsGivenTimeToCount` has from the third drop on. A second drop 10 to 60 s after the first, just before a close and counted late, is now missed as a first one is. This was only read.
