# L-3701. One fast clock unseated all the healthy voters

**Found by** a model that tested the log and had not written it.

**How it showed.** One voter was dead. Another coordinator, even a non-voter, had its clock slewed forward by a second while its process restarted. When it returned, every healthy voter lost its seat, and nothing was published while the dead one stayed away.

**Cause.** One observer's word ended a run for everybody, though two clocks cannot show which of them moved.

**Fix.** Seeing a loss of time and ending a run are now two steps.

1. The observer refuses the suspect's messages, keeps that in its mark, and tells nobody. That is only a loss of messages, so it is safe.
2. A poll that begins a second later decides (`LostTimeVerdict`). If a majority of caught-up voters still hears the suspect, the observer measures it afresh. If no such majority is possible, a voter ends the run as before.

A majority that lacks an entry which the observer knows to be saved was put back together, and is ended too. No message changed, since a poll already says whom each node hears.

With three voters and one dead, nobody can outvote the observer. So a node also reads how far its own clock was slewed, from `CLOCK_MONOTONIC_RAW` (`ClockSlew`), and allows for that.

## What lost, by reasoning

| option | why not |
| --- | --- |
| End a run only on a majority's word, as the tester proposed | In L-24 one voter is the only witness, and the suspect must learn why it waits. |
| An outvoted observer recovers as after a reboot | It has forgotten nothing, and could then wait for a dead voter itself. |
| Decide as soon as most peers seem to have lost time | A restarted node meets its peers one by one, and would end the first. |
| Send the raw clock in messages | A run would change its clock in an upgrade, which looks like a loss. |

The first design had a hole, found by reasoning. While the observer waited for its verdict, it vouched for a rebooted voter, which has no earlier time of the suspect and would follow it. A voter with a suspect now counts for no start.
A second form of that rule, not to answer such polls, let two observers wait for each other for ever.
A third, to say in every status that it had no run, passed the simulation and failed `RestoredMachineIT`: the links send no poll for a run that is not the present one. Only replies say so now, and the simulation asserts what the links require.

## Test

`SeatModelTest` has the new steps `FAST_CLOCK` and `EXCUSE`, and shows a loss in 9 steps if a suspect is excused without a majority.
`ScriptedFaultsTest.aClockThatGainsTimeUnseatsNobody`, `SeededFaultsTest.clocksThatGainTimeAmidTheFaultsLoseNothingAndAllComeBack`, `LostTimeVerdictTest` and `SeatsTest` run the real code. `ScriptedFaultsTest.aRebootedVoterIsNotAdmittedOnTheWordOfOneThatAnotherHasSeenToLoseTime` has the first design's hole. Those of `ScriptedFaultsTest` and `SeatsTest` were seen to fail without their parts of the fix. The tester's script passes.

`SeatsTest.aRunThatLostTimeStaysEndedAndTheNextCounts` now gives the verdict itself, and also shows that neither a restart nor an hour's drift clears a suspect. No real slew was run, since that would move a shared machine's clock.

## Cost

A suspended machine learns that it must recover 1 to 3 s later, and is refused meanwhile. Each message reads one more clock.
Three voters with one dead still wait for it if the two others part by 500 ms while out of touch, and the one that is ahead shows no slew of its own. To that one, this is L-24.
