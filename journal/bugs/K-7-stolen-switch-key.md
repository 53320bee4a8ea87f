# K-7. One switch's key degrades all answers, and its frames outlived its revocation

**A limit.** Until its certificate is revoked, a switch that declares a false error makes every answer that counts it `degraded`, and one that claims false traffic can have queries refused.
Its frames no longer outlive the revocation, and a second report keeps no late switch out of a revision. Envelopes that its claims raised are priced afresh after the revocation.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

This was found by reading, and in attacks on a running cluster ([the journal](../hostile-input.md#what-still-gets-through)). A thief could send frames for up to 30 s ahead.
They went into answers after the revocation, and kept the switch's replacement out.

## Cause

Stored frames and their spare copies did not name the certificate that they came with. And an answer's bound is computed from what its contributors declare, which a coordinator cannot check.

## Fix

Every frame and spare copy now names its certificate. On a revocation each holder drops the runs that have such a frame, refuses further copies, and lets the switch's limits for the epoch start afresh.
A closed epoch keeps them only if an answer already has that switch, since a revision needs them again. A coordinator that has missed the revocation cannot bring them into an answer ([R-1](R-1-stale-coordinator-gives-wrong-labels.md)).

The false declaration is not fixed. Leaving out the switch that declares the most error [was tried before](../runs/proof-reviews.md), and removed: an honest switch in a flood declares the same, and the answer was then `ok` without the flood.
A thief can send, byte for byte, what an honest switch would send under such a flood. The contract then demands `degraded` for the one, so no coordinator can answer `ok` for the other. The same goes for a claim of traffic and a 422.
Only revoking the certificate ends it, and the answer's `reason` names the switch.

The other attacks were read, and not run. A switch gets at most one grant of backfill and one chunk of a list in a message, four times a second, which is under 2% of either allowance, or about 12% if it keeps reconnecting.
A restarted switch's trust in a revoked coordinator ends with `tls.revoked`.

A second report of a closed epoch, sent to a coordinator that held no copy of the first, could be chosen for a revision. One by an old plan then kept every late switch out for good.
Now a revision that improves nothing is tried again with each coordinator to which a switch has reported. That does not help if the first report's home has restarted since, or against several keys at once:
for those a revision would have to name the runs that the answer before it used, which the log does not record. A second report with a false error still makes the revision `degraded`.

## Test

`SecondReportTest`, `RevokedSwitchTest` and `ReportStoreTest.aRevocationDropsSpareCopiesTooButNotWhatAnAnswerHas`. `RevokedSwitchTest.untilItIsRevokedItDegradesNoAnswer` and `SecondReportTest.aSecondReportAfterARestartOfTheFirstHomeKeepsNoLateSwitchOut` show what remains, and are expected to fail.
`StolenKeyIT` still passes, but no attack with frames sent ahead was run on real processes.

## Cost

A spare copy is 8 bytes longer. A revision that improves nothing is repeated, once for each other coordinator, if a switch had two homes in that epoch. If a switch's old certificate is revoked before its last epoch under that certificate has an answer, the switch is `missing` from that epoch.

## Second reports, mended

The log need not record which run an answer used. A second report can keep late switches out in one way only: by not counting for a query whose answer already has that switch.
Each holder can see that by itself, from the seal and the log. So a revision's participant sets such a report aside and fails the merge, and the next merge gives the switch to another holder (`Merge.secondReports`).
That works after restarts and against any number of keys, and the turns among homes are gone. `SecondReportTest.aSecondReportAfterARestartOfTheFirstHomeKeepsNoLateSwitchOut` passes unchanged.

## Envelopes

An envelope never shrinks, but each version of a query has its own. So for five minutes after any revocation, the leader gives a new version to each query whose envelope has grown to over four times a fresh one (`RevokedClaims`, tested by `RevokedClaimsTest`). The query is unchanged, so its window goes on.

Renewing every grown query was the first plan. It would have changed hundreds of versions at each routine revocation, and taken away the room that a real storm had earned. Going back to the first envelope inside the state machine needs no pricing, but leaves a query whose traffic has really grown outside its envelope.
A query that was admitted during the theft keeps its envelope until it is edited, since that cannot be told from one that was admitted on an idle network.

The marked test demanded `ok` from a thief's false declaration, which the argument above rules out. It now demands a true `degraded`.
