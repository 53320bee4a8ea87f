# Tests that changed with the shorter first tier

## A race in the tests of piped exports

`PipedExportsTest.anEpochIsRightOrIncomplete` hung once in `mvn verify`, on two busy cores. The fault was in the test.

`DrivenPipe` moves a clock, and must let the pipe's timer act on the new time before it writes the next record. It waited for two readings of the clock, by any thread.
But one round of the timer reads the clock twice, so the record could overtake the timer. It then rightly proved nothing about the epoch's end, and the test's clock never moved again.

The test now waits until the timer has begun two rounds, and so finished one. No assertion, limit or input changed.
With a pause of 5 ms in each of the timer's readings, 11 of the class's 19 tests failed before the change, and none after it.
A second reader found the change sound, and as strict.

## An order that a stream's test assumed

`StreamsTest.answersThatLackScatteredSwitchesAreStreamedFromMemory` failed once, with a later epoch's answer in the place of an earlier one. It proposed 90 large answers at once.
Those become several commands, of which four are on their way at a time, and the log may take them in any order. A stream promises only the order of publication.
Since `1f8691a5` the test publishes the same answers epoch by epoch, and asserts the same. This cause was found by reading, and was not reproduced. A second reader found the test as strict.

## Tests that moved to the second tier

At `71f80f46`, `FailoverIT.killingAnyOrAllLosesNothing` and five unit tests of 7 to 11 s moved unchanged. CI still runs them, the first as a `timed` job.
The first tier has the new `FailoverIT.answersStayRightWhenTheLeaderIsKilled` in its place, which kills the leader once and holds every answer to the oracle. A second reader found the move as strict.
