# T-991. A quiet network takes only about 135 broad shares of bytes

**Open.** Admission keeps time for a flood of small packets, so it refuses most of several hundred broad shares of bytes, even on a quiet network.

## How it showed

Found by a model that read the changes to the tests, and had not written them. [Admission](../../docs/admission.md) is to leave room for hundreds of cheap queries, and its test demanded over 400.
When that failed, its queries were changed from bytes to packets. Sixteen switches of 0.3 Gbps had taken over 400 shares of bytes, of "30% within 10%", and now take 135 or 136.

## Cause

The fix of [S-102](S-102-small-packets-inside-envelopes.md) prices a sum of bytes as if its envelope might come in small packets. So the switches' time runs out sooner.

## Fix

None was tried. The old price let such a flood degrade answers inside their envelopes, which is worse than a refusal. Over 400 shares of packets still fit.

## Test

`AdmissionPolicyTest.andForHundredsOfThem` is the test as it was, and is marked as expected to fail.
