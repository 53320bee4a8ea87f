# C-4204. After an outage of two minutes, attacks that had ended are recorded again

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

Two floods of 10 s had ended. About four minutes later the coordinator was killed, and it restarted after 130 s. Each flood then had a second incident, with the same target, start and peak. The webhook heard nothing twice. It showed in 2 runs of 2, and not after an outage of 5 s.

## Cause

`IncidentSession` loads the incidents that closed within 64 epochs of the present, but `UnreadEpochs` looks back 64 epochs from the first unpublished one. So the new leader reads the attacks again, without their incidents. By reading, any outage of over about 65 s can do it.

## Fix

Before it reads any epochs, the session takes up every saved incident that the oldest of them may continue. So there is no second look-back to agree with the first. Of two incidents with one target, an epoch before the newer goes to the older.

## Test

`RecordedAttacksTest.anEndedAttackIsNotRecordedAgainAfterAnOutageOfTwoMinutes`. The tester's script and its control pass on real processes.

## Cost

One pass over the archive's index in each step that reads an epoch. Only the incidents that match are parsed. It was not timed.
