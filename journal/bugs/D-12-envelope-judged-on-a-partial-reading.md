# D-12. An envelope is judged on a partial reading

**Fixed.**

## How it showed

Found by a model that read the code for the cause of a failure of `EnvelopeIT`, and had not written it. It has been seen only where it was staged.
It probably did not cause that failure, which [was traced to the reserve](../room-for-cheap-queries.md). The estimate lags there only if statistics are over 1.7 s late.

## Cause

An answer that lacked switches could confirm a low envelope, which from then on got only plentiful room. A rise is also capped by the estimate, and one that a lagging estimate ruled out was not tried again for a minute.

## Fix

An envelope is confirmed only for as many switches as the answer had. A rise that the estimate rules out is tried again in the next epoch.

## Test

`AdmissionPolicyTest.anAnswerThatLacksSwitchesDoesNotConfirmALowEnvelope` and `anEnvelopeGrowsAsSoonAsTheEstimateHasCaughtUpWithTheAnswers`.

## Cost

After switches have joined, an envelope may once more grow into scarce room.
