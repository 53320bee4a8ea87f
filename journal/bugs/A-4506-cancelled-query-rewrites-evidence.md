# A-4506. Cancelling the query for /24s turned its past carpet into evidence for the /16

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

It was meant as the control of [A-4503](A-4503-apply-drops-a-network-between-replacements.md), with the /24s replaced before the /16s. The /16 was dropped for 20 s all the same.

## Cause

The last minute's epochs are judged by the rules that are known now. Once the old rule for /24s was forgotten, epochs that had refuted the /16 proved it.

## Fix

A narrower query that has ended counts for the epochs that it answered, as if it had had a rule. [A-5409](A-5409-a-removed-rule-drops-the-network.md) has since replaced this.

## Test

`WideRoutesTest.cancellingTheBlocksQueryDoesNotTurnItsPastCarpetIntoEvidenceForTheNetwork`.

## Cost

If that query had no rule, its past epochs prove less than they could. Later epochs are not affected.
