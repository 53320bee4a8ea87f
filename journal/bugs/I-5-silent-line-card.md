# I-5. A line card that stopped exporting was taken to be idle after a minute

**Fixed where `streams` is true. The rest is [a limit of what any receiver can know](../../docs/reference/input-limits.md):** a card that never exported, if `streams` is too low, or is left out for an exporter on the switch's own host.

## How it showed

Found by an independent review of pipes and routers' exports, at `71beb445`.

One of a router's two observation domains fell silent. After nine `missing` epochs, every answer was `ok` with 5,000 of 50,000 packets.

## Cause

`Exporters` stopped waiting for a stream after 60 s.

## Fix

A stream that has carried traffic is waited for until it speaks again, or the same domain exports from another port. It is not evicted to make room either. The switch's problem names it.

At first a restart forgot the streams. A listener now keeps them in a file (`KnownStreams`), and waits for them again. The setting `streams` states their number, for a first start or a switch that may write nowhere.
A second reader found two wrong answers beyond that. A remembered stream that sent only templates or counters passed for idle, though its timeout and its sampling were no longer known. It is now taken to hold flows until its traffic shows otherwise, and some stream must have carried traffic since the start.
And where two probes shared an address and a domain, the restart of one took the place of both, so a dead one was forgotten. A new source port now replaces only the stream that has been silent for longest.

A switch that could not write the file only logged a warning, and forgot its streams at each restart. Now no epoch is complete until this run of the switch has written all its streams to disk, unless `streams` gives their number. Meanwhile it is `missing`, says `streams_not_saved`, and tries again with each epoch.
So every stream that has been in an answer is remembered. Refusing to start was rejected, since it would not cover a disk that fills later, and the coordinators could not show the reason.

No fix exists for a stream that was never heard or stated: the router's datagrams are then those of a sound router with one card fewer, whose switch must contribute.
A switch whose file has been deleted, or that listens on another address, starts anew. That is how an operator says that a card is gone for good, so a copy at the coordinators would have to be dropped then too.

## Test

`ExportGapsTest.aDomainThatHasFallenSilentIsNotTakenToBeIdle` and `aSilentDomainIsNamedUntilItIsBack` failed before the fix. On real processes the switch stayed `missing` for all 80 s.
`aSilentDomainIsNotTakenToBeIdleAfterTheSwitchHasRestarted` had 5,000 of 50,000 bytes in complete epochs, and passes now. A real switch that was killed and started again while a card was silent stayed `missing`. `aDomainThatWasNeverHeardIsWaitedForIfTheStreamsAreStated` covers the setting, and `andAlsoIfTheyAreNot` is marked as expected to fail.
`aRememberedStreamMustShowItsTimeoutAgain`, `aRememberedSamplerIsNotCalledExact` and `aProbeThatRestartsDoesNotTakeThePlaceOfADeadOneToo` failed before the second reader's fixes, and two more tests are their controls.
`aSilentDomainIsNotTakenToBeIdleByASwitchThatMayWriteNowhere` and `aSilentDomainIsNotTakenToBeIdleByASwitchWhoseFileCouldNotBeUpdated` failed before the last fix. `aSwitchThatMayWriteNowhereContributesIfItsStreamsAreStated` and `aSwitchThatMayWriteNowhereContributesAsSoonAsItMayWrite` show the ways back.
A real switch whose state directory did not exist was `missing`, named the file in `/v1/devices`, and contributed again as soon as the directory was made.

## Cost

A listener that can write nowhere, as under the systemd unit of 0.1.0, is `missing` until it has a folder or `streams`.
When a line card or an exporter is removed for good, or comes back under another domain, protocol or agent address, the switch is `missing` until its `.streams` file is deleted and it is restarted. That file is new, and so is the state directory in the switch's systemd unit.

## How it was closed

`streams` is now required for an exporter on another host, and the switch stops at its start with the line to add (`SourceCheckTest.aRouterOnAnotherHostNeedsItsStreamsAndItsEdge`).
`FlowExportLimitsTest.aLineCardThatWasNeverHeardOrCountedLooksLikeNone` replaces the marked test. [Facts about a router](../router-facts.md) says why the `.streams` file stays.
