# I-17. softflowd keeps its switch `missing` on a quiet link

**Open.** After a switch restarts, softflowd on a link with few flows keeps it `missing` for up to 3 minutes, unless the documented loop of `softflowctl send-template` runs beside it.
On a link with under about 50 packets a second the switch is `missing` from most or all epochs. No answer is wrong.

## How it showed

softflowd 1.1.0, with one flow, sent a datagram every 8 to 12 s, and templates only in the first. At 100 packets a second it exported every 5.9 s. At 10 it sent nothing in 40 s.

## Cause

It repeats templates in every 16th datagram, and has no option for that. A switch keeps nothing on disk, so it cannot read what comes before them.
Its exports on a slow link come about 590 packets apart, which fits a capture that hands packets over only in whole blocks.

## Fix

The documented setup now asks for the templates every 5 s, and sends quiet links to tcpdump. Nothing was changed in the switch. Records that it kept until their template came would be too late for any answer,
and a guessed template could give wrong ones. The next step would be to save each stream's templates across a restart. Packets that softflowd has not been handed are beyond any switch.

## Test

`ExportGapsTest.aRestartedSwitchIsSoonBackThoughTemplatesAreRare` is marked as expected to fail. With the real softflowd and the loop, a switch that was killed and started again was exact from its second whole epoch on.

## Cost

One more process beside softflowd.
