# L-961. An old log that waited for its switches showed its state as current

**Fixed.** Until the switches are heard, a read that a later entry could have changed is a 503, and so is a change of alerts.

## How it showed

A model that read the fix of [L-25](L-25-removed-voters-revive-an-old-log.md) suspected it, and another reproduced it on real processes. A sole voter rebooted on an old disk, with its switches stopped.
The list of queries was 503. But the history of a published epoch was empty, `answers/latest` was an earlier answer, a backup was of the old state, and a later token got a 401.

## Cause

The wait was a list of exceptions: the list of queries, a stream's position, and the 404 of a `GET`. An empty list calls something absent just as well.

## Fix

Waiting is now the rule for every `GET` with a token, in `Endpoint.needsWholeLog`. An unknown token, and the 404 of any method, are 503 too.
Changes of alert rules, destinations and mitigations wait as well, since they would be lost with the log and nobody needs them to end the wait.

Answers that can no longer change are still served. So is what an operator needs to bring switches back or retire them: the status, the caller's token, switches, certificates, revocations and the upgrade's census. Those show what this coordinator enforces, which may be old.
The first version held back the revocations too. `cert revoke` reads them after its change, and would have failed before it wrote `ca.revoked`.

## Test and cost

Three of the five tests in `OldLogReadsTest` failed without the fix. The others hold what must still be served. The run on real processes now gives 503 for each of those reads.
`QueriesTest.nothingIsCalledAbsentWhileTheSwitchesMayKnowOfIt` required a 200 for a query that the log has. It now requires a 503, since the query may have been cancelled or edited.

After every power cut, these requests wait for most switches, as answers do ([L-602](L-602-tokens-wait-for-the-switches.md)). That includes a backup.
