# I-5. A line card that stopped exporting was taken to be idle after a minute

**Open.** If a line card's exporter has been silent ever since its switch first started (or last started, if it may write nowhere), and `streams` does not say how many there are, `ok` answers lack that card's traffic until it speaks.

## How it showed

One of a router's two observation domains fell silent. After nine `missing` epochs, every answer was `ok` with 5,000 of 50,000 packets.

## Cause

`Exporters` stopped waiting for a stream after 60 s.

## Fix

A stream that has carried traffic is waited for until it speaks again, or the same domain exports from another port. It is not evicted to make room either. The switch's problem names it.

At first a restart forgot the streams. A listener now keeps them in a file (`KnownStreams`), and waits for them again. The setting `streams` states their number, for a first start or a switch that may write nowhere.
A second reader found two wrong answers beyond that. A remembered stream that sent only templates or counters passed for idle, though its timeout and its sampling were no longer known. It is now taken to hold flows until its traffic shows otherwise, and some stream must have carried traffic since the start.
And where two probes shared an address and a domain, the restart of one took the place of both, so a dead one was forgotten. A new source port now replaces only the stream that has been silent for longest.

No fix exists for a stream that was never heard or stated: the router's datagrams are then those of a sound router with one card fewer, whose switch must contribute.
One does exist for a switch that may write nowhere, which now only logs a warning. It could refuse to start without `streams`, which would stop such switches at an upgrade, or the coordinators could keep the number for it. Neither has been tried.

## Test

`ExportGapsTest.aDomainThatHasFallenSilentIsNotTakenToBeIdle` and `aSilentDomainIsNamedUntilItIsBack` failed before the fix. On real processes the switch stayed `missing` for all 80 s.
`norIsItAfterTheSwitchHasRestarted` had 5,000 of 50,000 bytes in complete epochs, and passes now. A real switch that was killed and started again while a card was silent stayed `missing`. `aDomainThatWasNeverHeardIsWaitedForIfTheStreamsAreStated` covers the setting, and `andAlsoIfTheyAreNot` is marked as expected to fail.
`aRememberedStreamMustShowItsTimeoutAgain`, `aRememberedSamplerIsNotCalledExact` and `aProbeThatRestartsDoesNotTakeThePlaceOfADeadOneToo` failed before the second reader's fixes, and two more tests are their controls.

## Cost

When a line card or an exporter is removed for good, or comes back under another domain, protocol or agent address, the switch is `missing` until its `.streams` file is deleted and it is restarted. That file is new, and so is the state directory in the switch's systemd unit.
