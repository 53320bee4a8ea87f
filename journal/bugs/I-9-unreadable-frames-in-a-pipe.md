# I-9. A pipe's switch counted frames that it could not read, and still contributed

**Open.** The sequence numbers of IPFIX in a pipe are not read, so `ok` answers lack records that were lost before the pipe. Drops that pcapng declares only after an epoch's seal do not take that epoch back.

## How it showed

With `tcpdump -s 30` the switch counted 39,999 damaged frames, and answered `ok` with a total of 0. Frames of an unknown link type, and drops that a pcapng capture declared, were ignored in the same way.

## Cause

`PipeSource` watched only the counters of skipped IPFIX sets, and `PcapngDecoder` read no counts of drops.

## Fix

Each step of a decoder now says whether it left out what may have been traffic. A pipe spoils the epoch for a frame that the capture cut before its addresses, ports or flags, that is of an unknown link, or that has no time.
Drops in a packet block or a statistics block spoil every epoch that is not yet sealed. A frame that was malformed on the wire spoils nothing, or any sender could take the switch out (`CapturedFrame`).
Nor does a short frame whose ports or flags were captured and are really 0. The fix at first took those for cut, and was `missing` from every epoch of such traffic (`aWholeTcpHeaderWithoutFlagsSpoilsNothing`).

## Test

Five cases of `PipeGapsTest` fail without the fix, and `aFrameThatWasMalformedOnTheWireSpoilsNothing` is their control. A real switch behind `tcpdump -s 30` was `missing` from both epochs that were judged.
`ipfixRecordsThatWereLostBeforeThePipeSpoilTheirEpoch` is marked as expected to fail. Nothing was tried. The next step would be to check a live pipe's numbers as a listener does.

## Cost

A sender on the link itself can take the switch out with more VLAN or MPLS tags than the captured 160 bytes hold.
