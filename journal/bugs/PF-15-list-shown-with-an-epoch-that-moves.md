# PF-15. Reading a list could give a first epoch from which it did not hold

## How it showed

Found by an independent checker of the promises ([record](../runs/promises-after-the-third-fixes.md)).

`lab/promises/check DIR recorder-3 --seed 9109`, at `89215aba`, broke `LIST_KEPT` in 2 reads of 6,271. Two coordinators were killed just after two lists were saved.
`GET /v1/lists` showed the new versions with `first_epoch` 359835546, and they took effect later. It also said `pending`, but `highwater lists` prints that epoch as `IN FORCE FROM` and leaves `pending` out.
No answer was wrong, and no reply to a `PUT`.

Seed 9103 had shown the same in [the check before](../runs/promises-after-the-second-fixes.md), and the recorder was then changed to allow it. That exception is gone.

## Cause

Since the fix of [PF-3](PF-3-outage-after-a-list-change.md), a saved version has no first epoch until the switches have it. A `GET` showed it all the same, with the earliest epoch that it could get.
The fix of [PF-13](PF-13-reply-names-an-epoch-that-moves.md) mended only the reply to the `PUT`.

## Fix

A `GET` shows the newest version whose first epoch is fixed, as it lists only the queries whose first epochs are. Every acknowledged version is such a one.
`pending` now says that a newer version is on its way, and `sending_ms` how long that may take, which the Java client used to work out from the epoch.

## Test

`DeliveryTest.aVersionIsNotShownUntilItsFirstEpochIsFixed` fails without the fix. Two tests were restated for the new fields: `theReplyForAListThatTakesSecondsToSendNamesTheEpochFromWhichItReallyHolds` waits for `pending` and not for version 2,
and the stand-in server of `HighwaterClientTest` states the same 35 s as `sending_ms`. The runs on real processes are in [the record of the check](../runs/promises-after-the-third-fixes.md).
Seed 9109 was run again at `2e9e64d5`, and passed, with `LIST_KEPT` held in all 6,557 reads.

## Cost

A list's view has the new field `sending_ms`. A change that is saved but not yet acknowledged cannot be read until it takes effect.
