# K-217. A retry of a refused query can get another reply

**Fixed.** A retry of a refused query got a 422 again, but its figures could differ, and it had no offer if the query would now fit.

## How it showed

Found by a model that checked a record of clients' requests against the promises ([finding 5](../runs/promises-on-the-new-paths.md)). The guarantees were then changed from "the same reply" to "the same outcome". They say "the same reply" again.

The API's page said that no repeat has an offer. A model that checked the docs against the code found that too strong: its first tests, of a query that never fits, got the same reply twice.

## Cause

The log kept a refusal's budget and a digest of its request, but not its reply. A retry was priced anew, and shown that verdict if it was a refusal too.

## Fix

A submission that is expected not to fit a budget or a quota carries its compressed reply, and the log keeps that with the key (`KeptRefusals`). Every attempt then replies with what the log has, in a batch too. A refused edit keeps its reply by a second entry, as other changes do.
A second entry for each refused submission was the other option, and would have cost a batch hundreds of commits.

## Cost

A reply counts against its owner's 10,000 keys as one for every 250 bytes, so fewer refusals fill them. A refusal with a key also waits for this coordinator to catch up with the log. Replies are kept only after `upgrade finalize`.
A refusal that only the log foresaw, as when two submissions race for the last of a quota, has no kept reply, and its retry has present figures.

## Test

`RefusedKeysTest.aRetryOfARefusedQueryGetsTheSameReply` was marked. It passes, and now also retries a batch and an edit on another coordinator.
