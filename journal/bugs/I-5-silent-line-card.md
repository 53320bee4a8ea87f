# I-5. A line card that stopped exporting was taken to be idle after a minute

**Open.** If a line card's exporter is already silent when its switch starts, `ok` answers lack that card's traffic until it speaks again.

## How it showed

One of a router's two observation domains fell silent. After nine `missing` epochs, every answer was `ok` with 5,000 of 50,000 packets.

## Cause

`Exporters` stopped waiting for a stream after 60 s.

## Fix

A stream that has carried traffic is waited for until it speaks again, or the same domain exports from another port. It is not evicted to make room either. The switch's problem names it. Only `trust_silence` does without it.

## Test

`ExportGapsTest.aDomainThatHasFallenSilentIsNotTakenToBeIdle` and `aSilentDomainIsNamedUntilItIsBack` failed before the fix. On real processes the switch stayed `missing` for all 80 s.
`norIsItAfterTheSwitchHasRestarted` has 5,000 of 50,000 bytes in complete epochs, and is marked as expected to fail. Nothing was tried. The next step would be to have the streams named in the configuration, or saved across a restart.

## Cost

When a line card or an exporter is removed for good, or comes back under another domain, the switch is `missing` until it is restarted. A restarted switch does not know of streams that it has never heard.
