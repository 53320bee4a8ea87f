# A-114. Removing a quiet rule sent a false alert

**Fixed.** A removed rule raises nothing from answers that await revisions.

## How it showed

Found by a model that tested the clients and had not written them. A webhook heard that a key with 5% was over 30%.

## Cause

`RevisionFollower.finishIfEnded` took the open answers as final.

## Fix

It passes over them. What they prove has been raised already.

## Test

`WholeNetworkTest.removingAQuietRuleRaisesNothingFromAnswersThatAwaitRevisions`. The case was run again on real processes, and passed. One earlier run, on overloaded cores, gave no verdict: the rule had sent an alert before its removal, and the run did not record of which kind.

## Cost

None.

## Not traced

After the fix, in one run on starved cores, the quiet rule sent an alert before it was removed. Two later runs passed.
