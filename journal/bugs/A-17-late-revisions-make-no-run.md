# A-17. After an outage, late revisions could fail to raise an alert

## How it showed

Found by an independent reader who searched the code afresh ([record](../runs/search-of-the-merge.md)).

Random streams of answers and revisions, with late switches and outages, were given to `RevisionFollower`. In 4 of 20,000, a key was listed for as long as a rule's `for_epochs` asks, and no alert fired.
In the one that was traced, the revisions that listed it came after an outage, when over 16 later epochs had been revised already.

## Cause

A rule remembers the latest revision of its last 16 revised epochs, since epochs could be revised for only a minute. An outage now keeps them open for longer.
An older epoch's revision was forgotten as soon as it was read, so the next one saw only revision 0 beside it, and no run.

## Fix

It remembers 64, which is how many epochs switches are asked for at once. Keeping the 16 that were read last was tried too, and missed more alerts.
A rule could still miss such a run if over 64 later epochs were revised first. No order of merges that does so is known, and none was looked for.

## Test

`LostAlertsTest.revisionsMakeARunMinutesLateAfterAnOutageThoughEveryLaterEpochHasBeenRevised` fails without the fix and passes with it.
Of 6,000 random streams with outages of up to four minutes, 5 missed an alert before, and none does now.

## Cost

A rule's saved progress can be about 500 bytes larger.
