# A second reading of the fixes for overloads and full links

A second reader tried to break the fixes of [R-10](../bugs/R-10-cold-switches-starve-coordinators.md) and [K-3](../bugs/K-3-full-links-stop-answers.md), by reading and in the simulation, with three and five coordinators. Nothing was run on real processes.

## What broke

| case | with the first fixes | now |
| --- | --- | --- |
| Merges take 0.8 s and one takes longer. A switch reports after 1.3 s, as a full uplink does | It missed revision 0 in the next four epochs, although the merges would have been on time | It misses none of them |
| Merges take 0.7 s, and a switch wakes from a pause of 28 s | Its last revision came after 16 to 23 s, since slow merges allowed one revision at a time | 6 to 8 s |
| The round trip to a peer grows by over about 100 ms, and stays so | Its acknowledgements counted as overdue, so it got no spare copies until the next reconnection | They resume within two minutes |
| On paced links the leader freezes 1.7 s after the close | The answer took 3.07 s, and 2.37 s without the log's patience | Open, with a marked test |

The first three have tests that failed before their fixes. The simulation's workers do not compete for processors, so it favours revisions that run side by side.
The log's patience stays, since without it full links kept losing their leader with no fault at all.

Merges that take over about 1 s every time still move the cutoff before the busiest switches' reports. Waiting longer for them brought back the last resort in `ShortOfProcessorsTest`.
In an overload or on paced links, one late merge still moves the cutoff for up to four epochs.

## What held

A leader that was killed on paced links, at six moments after the close, cost no deadline. The rest was only read:

- One quick merge ends the early cutoff, and the wait for switches' messages is measured anew all the time, so late frames and spare copies are not put off for good.
- A batch of statistics that is lost holds up the next for 1.5 s at most, and a peer asks again for what it lacks. Envelopes from thinned samples were not measured.
- Both of Ratis's fields are replaced before its server starts, and the patience is volatile.

Putting off late frames and copies, the rationing of revisions in a shortage, the slimmer heartbeats and the longer suspicion after a queue still have no tests of their own.

## The changed tests

- **`LastResortTest`, seeds 1 to 36 for 1 to 20: as strict.** Every old seed is still checked for the same invariants. The floor of 100 uses only shows that the last resort was exercised, and it is unchanged.
- **`KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsKeepTheDeadline`, unmarked: sound.** The model of the log is a little kinder than the real one, where a patient follower still stands for election.
  The test also passed with a model in which one impatient follower of two is enough to replace the leader. It allows 3.6 s, so it does not show the promise. `coordinatorsThatKeepStandingStillHaveEverySwitchOnTime` asks for that, and fails.
- **`ShortOfProcessorsTest.aLeaderThatIsLostAmidStallsIsReplaced` claimed too much.** It passed by the luck of its seed, and failed (3.7 s) once unrelated changes had moved the timing. Four of 15 other seeds were late too, by up to 8 s.
  It now checks when the leader is given up, and the deadline of the next two epochs. Its old assertion is kept whole over 40 seeds, marked as part of R-10. The reader who wrote this change has not had it checked.
