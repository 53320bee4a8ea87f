# PF-3004. One old disk kept a rebooted cluster down

**Found by** a model that checked the promises and had not written the code.

**How it showed.** One voter's disk was once emptied. Later all machines rebooted, and that voter returned with a copy from before the emptying. All ran, two had their newest disks, and none became ready.

**Cause.** That copy is displaced, and a displaced disk counts in no roll call, because its successor may hold the only copy of an entry. The same machine with an empty disk would have counted at once.

**Fix.** A displaced disk counts as empty if the later disk was last used at this very address, every voter that answers has polled it there, and nobody hears the holder. The later disk has then been put back, which is the fault that an empty disk stands for.

| option | why not, by reasoning |
| --- | --- |
| Count every displaced disk as empty | A replaced machine that wakes would complete a roll call while its successor is off. The model loses data in 19 steps. |
| Compare addresses only | Two machines may share a name in DNS, and the one that it no longer points to would take the seat. |
| Set the old log aside, as the tester proposed | Its entries and its receipt key can only help the roll call. |

**Test.** `SeatModelTest` has the step `COUNT_AS_EMPTY` and the rule `SAME_ADDRESS`. `ScriptedFaultsTest.aPowerCutNeedsNoOperatorThoughOneDiskIsACopyFromBeforeItWasEmptied` is no longer marked, and `aCopyFromBeforeAnEmptyDiskDoesNotHideWhatASwitchKnowsToBeSaved` has the harmful case. The tester's script passes.
The simulated machines had no addresses, and did not learn a caller's table as `Polls` does. They now do both.

**Cost.** None in time. An operator who moves an address back to a replaced machine, while its successor is off, has in effect started an empty one there.
