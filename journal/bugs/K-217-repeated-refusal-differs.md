# K-217. A retry of a refused query can get another reply

**Open.** A retry of a refused query gets a 422 again, but its figures can differ, and it has no offer if the query would now fit.

## How it showed

Found by a model that checked a record of clients' requests against the promises ([finding 5](../runs/promises-on-the-new-paths.md)). The guarantees were then changed from "the same reply" to "the same outcome". They say "the same reply" again.

The API's page said that no repeat has an offer. A model that checked the docs against the code found that too strong: its first tests, of a query that never fits, got the same reply twice.

## Cause

The log keeps a refusal's budget and a digest of its request, but not its reply. A retry is priced anew, and `Assessment.unlessRefused` shows that verdict if it is a refusal too.

## Fix

None has been tried. Saving the reply would add over a kilobyte to each of an owner's 10,000 keys, and far more for a large filter, which each offer repeats. Asking with a new key gives a 201 or a present offer.

## Test

`RefusedKeysTest.aRetryOfARefusedQueryGetsTheSameReply` is marked as expected to fail.
