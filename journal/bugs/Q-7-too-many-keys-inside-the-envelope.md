# Q-7. An answer with too many keys is degraded inside its envelope

**Open.** If traffic that stays inside a query's envelope brings over 20,000 keys above its threshold, as a botnet can, the answer is `degraded`. So it can be with fewer, if the query lists more than it reserved while the epoch's keys are used up, and all the envelopes together have room for over 200,000 more.

## How it showed

`SELECT src_ip HAVING SUM(packets) > 20 WITHIN 10%` was admitted under traffic. Then 24,000 new sources added 45% to the packets, and it was `degraded` at 72% of its envelope.
The same happened to a query that an idle network had admitted, and to one whose prefix list was replaced by one of 30,000 labels.

## Cause

An envelope has room for its total divided by the threshold in keys. Admission compares only the keys that today's traffic suggests with what an answer can list.

## Fix

Two of the three cases are fixed. The envelope of traffic that has not been seen now has no room for more than 20,000 keys at the threshold. A list is refused if a standing query's answers
would then have more keys than that.

For traffic that has been seen, the worst case was measured on `wide`, seed 1, and not enforced. Refusing a query whose worst case is over 20,000 keys would refuse 32 of the 495, all of them service queries.
It would also refuse `superspreaders` on any network with 1.6 times the pairs of `wide`, where its worst case is already 12,899. And it would not be enough: the worst cases of the other 463 add up to
240,618 keys, and an epoch has 200,000. What remains to try is to make keys cheaper, by keeping long answers out of the log, so that the worst case can be reserved.

## Test

`OverbookingTest.trafficThatWasSeenGetsNoEnvelopeWithMoreKeysThanAnAnswerCanList` shows what remains, and is marked as expected to fail. Its neighbours `anIdleNetworkPromisesNoMoreTrafficThanAnAnswerCanList`
and `aListIsRefusedIfAnAnswerCouldThenNotListItsKeys` fail without the fix and pass with it. On real processes the list got a 422, and the idle network's query was degraded only outside its envelope.

## Cost

A query with a very low threshold gets a smaller envelope on an idle network.
