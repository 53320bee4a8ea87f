# L-5601. Two machines that were put back outvoted the third

**The regression is gone. A narrower race, which the rules of 0.2.0 have too, is open.**

**Found by** a model that tested the fix of [L-3701](L-3701-a-fast-clock-unseated-the-others.md) and had not written it.

**How it showed.** A leader acknowledged three queries. Both followers were then put back by 17 s with their memory, and all links came up at once. The two elected a leader, and listed the queries without those three.
The switches' receipts then stopped the cluster until an operator chose a disk. When the switches came late, an id was given twice and four published answers changed. Copies of the disk and the mark stood for snapshots; no hypervisor was used.

**Cause.** Since that fix, the third told nobody of the lost time for about 1.5 s, which is enough for an election and a commit. Its verdict then compared terms first, so a higher term at a lower index seemed to lack nothing.

**Fix.** L-3701's fix was taken back. The third ends a run with the first message that shows the loss, and its reply says so.

**What is left.** The two know nothing until that reply arrives, and can commit before it does. We expected the simulation to show no loss with the old rules, and were wrong. These are its losses in 200 seeds, with the leader as the third:

| | with L-3701's fix | without |
| --- | --- | --- |
| The two reach the third 600 ms before each other | 200 | 0 |
| All links come up at once | 200 | 12 |

The simulated Raft has no pre-vote, so its elections take a round less than real ones. The race was not seen on real processes, in few runs.
A voter that resumes from its mark could wait for one whole poll before it votes. That was not tried, and cannot help if the third stays out of reach, which looks like its death.

**Test.** `ScriptedFaultsTest.twoMachinesThatArePutBackAreEndedByTheThirdsFirstReply` is the first row, and fails with L-3701's fix. `twoMachinesThatArePutBackDoNotOutvoteTheThirdWhenAllLinksComeUpAtOnce` is the second, and is marked. The tester's script passes.

**Cost.** L-3701 is open again.
