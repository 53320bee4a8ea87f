# I-9. A pipe's switch counted frames that it could not read, and still contributed

**Fixed.**

## How it showed

Found by an independent review of pipes and routers' exports, at `71beb445`.

With `tcpdump -s 30` the switch counted 39,999 damaged frames, and answered `ok` with a total of 0. Frames of an unknown link type, and drops that a pcapng capture declared, were ignored in the same way.

## Cause

`PipeSource` watched only the counters of skipped IPFIX sets, and `PcapngDecoder` read no counts of drops.

## Fix

Each step of a decoder now says whether it left out what may have been traffic. A pipe spoils the epoch for a frame that the capture cut before its addresses, ports or flags, that is of an unknown link, or that has no time.
Drops in a packet block or a statistics block spoil every epoch that is not yet sealed. A frame that was malformed on the wire spoils nothing, or any sender could take the switch out (`CapturedFrame`).
Nor does a short frame whose ports or flags were captured and are really 0. The fix at first took those for cut, and was `missing` from every epoch of such traffic (`aWholeTcpHeaderWithoutFlagsSpoilsNothing`).

At first the sequence numbers of IPFIX were not read in a pipe, and drops that were declared after a seal were too late. `PipeSequences` now checks the numbers as a listener does, unless they are all 0.
The switch measures on into the next epoch, but keeps the last frame of the one before until the pipe says that it is *settled*. If a loss shows meanwhile, that frame leaves the switch out.
An epoch is settled only once each IPFIX domain with flows, and each pcapng interface that has written two statistics blocks within 25 s, has spoken after its close (`LossCounts`).
At first `/v1/devices` did not name a loss that showed after the epoch's statistics had left, as a silent domain's always does. The next statistics now carry it, and the time for which the frame was kept.

No fix exists for drops that are declared later. Until that block, the stream is byte for byte that of a link with less traffic, whose switch must be in the answer. The block may come hours later, and an answer never changes or loses a contributor. A dumpcap on the switch's own host is now inspected, so that its drops need no declaration ([I-20](I-20-drops-before-a-capture.md)). A capture's header names dumpcap, but that does not tell one that drops from one that does not.

## Test

Five cases of `PipeGapsTest` fail without the fix, and `aFrameThatWasMalformedOnTheWireSpoilsNothing` is their control. A real switch behind `tcpdump -s 30` was `missing` from both epochs that were judged.
`ipfixRecordsThatWereLostBeforeThePipeSpoilTheirEpoch`, `anEpochWaitsForTheNextNumberOfEveryDomain`, `aDomainThatFallsSilentInAPipeIsNotTakenToBeIdle`, `anEpochWaitsForTheDropsOfACaptureThatCountsThemRegularly` and `ClockStepTest.aSealWaitsUntilItsEpochIsSettled` cover the second fix.
`dropsThatAreDeclaredOnlyAtTheEndSpoilTheirEpoch` is marked as expected to fail.

## Cost

A sender on the link itself can take the switch out with more VLAN or MPLS tags than the captured 160 bytes hold.
A pipe with a quiet IPFIX domain, or with statistics every few seconds, is only in a revision. One whose domain is gone for good is `missing` until the switch restarts.

## How it was closed

"No fix is possible" assumed that a pcapng without statistics must be served. It need not be. Live pcapng is now sealed only after every interface at the edge has declared its drops, and those widen the bound. dumpcap is refused at its first block, and any other writer after 26 s without a count. [One path for each piped format](../one-path-for-each-pipe.md) has the rules.
`LiveCaptureRulesTest.dropsThatAreDeclaredOnlyAtTheEndComeBeforeTheSeal` replaces the marked test.
