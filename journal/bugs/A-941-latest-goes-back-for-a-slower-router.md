# A-941. The latest answer went 45 s back when a router became slower

**Fixed.** An answer that became current stays so when overdue revisions come after all.

## How it showed

Found on real processes by a model that tested the connectors and had not written them. A router's timeouts rose from 10 to 35 s as a flood began elsewhere. `latest` and the scrapes gave the epochs 3, 9 to 13, and then 4, so the flood vanished for 25 s.

## Cause

The fix of [A-811](A-811-scrapes-pass-over-a-flood.md) calls an answer overdue by the longest recent delay. The first slower revision lengthened that.

## Fix

The choice is also made as it was just before each of the last revisions, by their times of publication, and the newest result wins. Remembering what was shown would be simpler, but coordinators that were asked at different times would then differ.

## Test

`CurrentAnswersTest.aFloodWhileItsDelayGrowsSendsNothingBackInTime`, which failed without the fix.

## Cost

The current answer stands still, without the router, until the revisions reach it. With flow exports the choice reads about twice as many answers' heads.

## Since

[The roster](../switch-roster.md) has replaced this fix. Its tests still hold.
