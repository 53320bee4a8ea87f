# Q-1403. A request did not wait for the statistics that it was meant to wait for

## How it showed

A new form of `JustClosedEpochTest` failed twice, with the envelope of the epoch before a flood. The first failure was put down to a starved machine, wrongly.

## Cause

Statistics are taken to be overdue 3 s after the close. That test was the wrong way round: it held for the first 3 s, and not afterwards.
So a request just after a close waited for the answers and one refresh, and then went on with whatever statistics had come. Switches send theirs 0.7 to 1.3 s after the close, so with quick answers it had none. A flood that no switch had foretold with a sample was then missing from its envelope.

The old test gave the statistics in the same millisecond as the request, and so won the race.

## Fix

The comparison is now with the time itself.

## Test

`JustClosedEpochTest` now holds the flood's statistics back for 400 ms.
