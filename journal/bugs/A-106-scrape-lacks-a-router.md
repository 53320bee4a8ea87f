# A-106. A steady flood was absent from most scrapes

**Fixed.** A scrape gives the newest answer that has the switches which are steadily late.

## How it showed

Found by a model that tested the clients and had not written them. With a router that states its sampling rate once a minute, 13 scrapes of 20 gave a first answer without it.

## Cause

`CurrentAnswers` picked by the age of recent revisions, and looked back only ten epochs.

## Fix

It picks by contributors. A switch is awaited if a revision added it before the newest epoch closed, and no first answer has had it since. The wait for an epoch ends when the log finalizes it.

The first try awaited a switch only for as long again as it had been late. Two scrapes of 20 still lacked the router, whose delay went from 27 to 55 s. A switch that was over an epoch late is now awaited for 90 s.

## Test

`CurrentAnswersTest.aRouterWhoseRevisionsComeOnceAMinuteIsInEveryLatestAnswer` and `soIsOneWhoseDelayGrows`. The case was run again on real processes, and passed. It now has to look 10 s later, since a listener waits that much longer for exports.

## Cost

If a switch dies just after a report that was over 5 s late, scrapes lag for up to 90 s. With both a dead and a late switch, up to 44 epochs of each query are read.

## Since

[The roster](../switch-roster.md) has replaced this fix. Its tests still hold.
