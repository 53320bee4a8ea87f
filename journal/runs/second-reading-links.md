# Second reading: the switches' links

A model that did not write them read [the restated tests](test-changes-links.md), and the changes since `daf08ce4` to `agent.uplink`, `aggregation.ingest`, `wire.link`, `Replication`, `SpareCopies` and `SwitchInbox`.
It ran nothing, and did not read the rest of `PeerMesh`'s split.

## Tests

**Two are not as strict.** Both are declared.

| test | finding |
| --- | --- |
| `failuresOnFullLinksCostOnlyContributors` | Eased: two violations of `LateNotLost` now pass, where none did. The marked test that allows none fails on its first seeds anyway, so a rise from one lost report in a hundred seeds to one in twenty would go unseen. It should allow none again |
| `aSecondPausedSwitchIsRevisedInTimeToo`, `soIsItWhileTheDiskIsFilling` | Eased in their passing form, from tasks of 184 ms to 110. The old load is kept in a marked test, and other delays showed that it had passed by luck. That is an honest reclassification as R-10 |

The others ask as much as before. Three marked tests now begin with a case that always fails, so their ranges of seeds run only once that is fixed.
`SendBufferTest` follows a changed rule that decides only when a switch moves back, and the frame that the new home lacks is still sent again.

## Code

No way to a wrong answer or a lost frame was found.

- A spare copy is copied out of its pooled chunk before `send` returns, so a chunk that is used again cannot change it.
- A status that rides on progress is taken before the progress, and never waits in a queue.
- A switch that moves back is not adopted, so its closed epoch stays with the home that has decoded it.

One finding is the merge's. `ReportNode` asks `inherits` at every change of the view. So an aggregator that returns while another is still out decodes, for one or two epochs, spare copies of switches that have long had a new home.
That costs time only. It now asks only when the view has lost a member.
