# L-3701. One fast clock unseats all the healthy voters

**Open.** A fix was built and taken back, since it lost saved data.

**Found by** a model that tested the log and had not written it.

**How it shows.** One voter is dead. Another coordinator, even a non-voter, has its clock slewed forward by a second while its process restarts. When it returns, every healthy voter loses its seat, and nothing is published while the dead one stays away. Nothing is lost.

**Cause.** One observer's word ends a run for everybody, though two clocks cannot show which of them moved.

**Test.** `SeatsTest.aNodeThatSeesEveryPeerLoseTimeAlikeUnseatsNone` is marked.

## What was tried

At `27d5d40d5`, seeing a loss of time and ending a run were two steps.

1. The observer refused the suspect's messages, kept that in its mark, and told nobody.
2. A poll that began a second later decided. If a majority of caught-up voters still heard the suspect, and one of them reached the observer's saved position, the observer measured it afresh. If no such majority was possible, a voter ended the run.

With three voters and one dead, nobody can outvote the observer. So a node also read how far its own clock had been slewed, from `CLOCK_MONOTONIC_RAW`, and allowed for that. No real slew was run.

Three earlier forms had holes. An observer that awaited its verdict vouched for a rebooted voter, which would follow the suspect. Not answering such polls let two observers wait for each other for ever. Saying in every status that it had no run failed `RestoredMachineIT`, since the links send no poll then.

## Why it lost

- **We took refusing for a mere loss of messages, and so for safe.** It is not when the suspects are a majority. Two machines that were put back used the observer's silence to commit over saved entries, and were then excused for their higher term ([L-5601](L-5601-two-machines-outvoted-the-third.md)).
- **Its figures went into the durability mark,** which 0.2.0 could then not read ([L-5602](L-5602-going-back-counted-as-a-reboot.md)).

The model's check and the seeded faults had passed. The one scripted test with two machines put back kept them apart for 5 s.
A loss is worse than a stop, and no new rule could be proved in the time left. So the rules and the mark are again those of `db8668132`, and the tests of the removed rule went with it.

## What to try next

The tester of L-5601 suggests these. None was built.

- The observer's first reply carries its saved position and its suspicion. A suspect whose log is behind that stops voting at once.
- Excuse a suspect by the trail, and not by term and index.
- Keep new figures out of the JSON that 0.2.0 parses, or write them only after `upgrade finalize`.

These lost earlier, by reasoning:

| option | why not |
| --- | --- |
| End a run only on a majority's word | In L-24 one voter is the only witness, and the suspect must learn why it waits. |
| An outvoted observer recovers as after a reboot | It has forgotten nothing, and could then wait for a dead voter itself. |
| Decide as soon as most peers seem to have lost time | A restarted node meets its peers one by one, and would end the first. |
| Send the raw clock in messages | A run would change its clock in an upgrade, which looks like a loss. |
