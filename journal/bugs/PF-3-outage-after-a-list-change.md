# PF-3. An outage just after a list's change left its queries without data

**Fixed.** A switch that has not heard when a version begins measures by both, so it is in the first answer whichever holds.

## How it showed

Found by an independent review of the promises, from outside and under faults, at `71beb445`.

All coordinators were paused 0 to 300 ms after a list was replaced. In one run two were down for six minutes, and 71 epochs in a row were `no_data`.
The window was as long as the list took to send, which is up to 32 s for 4,000 switches.

## Cause

A version's first epoch was fixed when it was saved, whether or not any switch got it.

## Fix

A new version is [pending](../../docs/protocol.md#the-plan) until the switches have its content, and the one before stays in force. A second command then fixes its first epoch. That left a window of one commit and one message.

**No exchange of messages can close it, while a switch measures an epoch by one version.** Let the coordinators fail for good before the change, and two switches both keep the old version. Move that failure later, one delivered message at a time.
Each step changes what only one switch has heard, so at some step one has the new version and the other the old.

So a switch now also measures by each pending version, from the first epoch that it could have until the switch hears (`ListAlternatives`). Edits have always done so. The log starts versions in order, so n pending ones make at most n alternatives of a measurement, however many lists it reads.
The seal names each alternative, and its reports have ids of their own. A coordinator learns from the seal which to take, and decodes that switch's frames again.

An earlier prototype chose a measurement's id by the parity of its list's version. That changed the meaning of every stored report, and covered only one list and one version.
Postponing the version after the outage would have lost the switches that did hear.

Admission reserves nothing for a second measurement. If the reservations leave no room for it, it counts as beyond its envelope, and gives way first. Treating it so always cut a distinct count of 20,000 pairs to 30%, where 45,000 fit.
One that the classifier has no room for is left out, and the switch then counts as in [PF-18](PF-18-cut-off-switch-loses-the-secret.md).

## Test

`OutagesTest.aListThatGotItsFirstEpochJustBeforeAnOutageCostsNoSwitch`, which was marked as expected to fail.
`OutdatedReportsTest.switchesThatHoldPendingVersionsAreInTheFirstAnswerWhicheverHolds` holds eight kinds of query to the oracle, with two versions pending.

## Cost

Replacing a small list takes a median of about 105 ms, where it took about 40 ms before versions were pending. While an outage or a cut keeps a version pending, its queries are measured and reported twice.
On a switch with no room for that, their answers can be `degraded`, and in a surge so can others.
