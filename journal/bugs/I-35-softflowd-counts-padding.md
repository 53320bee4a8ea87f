# I-35. softflowd's bytes include padding and MPLS labels

**Fixed.**

## How it showed

Found by an independent tester of the clients and connectors, at `a7807149`. 1,000 SYNs an epoch, each of 40 bytes in a frame padded to 60, read about 46,000 bytes in `ok` and exact answers, over v5, v9 and IPFIX. An MPLS label added 4 bytes a packet.
tcpdump and pmacct were right.

## Cause

softflowd counts a frame's length less its link header, and not the length that the IP header states. A switch takes a record's bytes as they are exported.

## Fix

None in the code. The guide now says so.

We looked for a sign in the exports. softflowd read two captures, one of padded packets of 40 bytes and one of packets of 46. Its exports were the same over v5 and v9. Over IPFIX they differed in one byte, which also differs between two runs on one capture.
So the true length cannot be had back. Two other ways were considered, and not tried:

- Up to 26 bytes a packet could go into the bound of byte sums. Reports have no place for such an error, so that needs a new wire version, and labels would still be outside it.
- The switch could be `missing` from byte sums. Any record of several packets may have a padded one, so softflowd would serve none.

Both would work only over IPFIX, where a switch can recognize softflowd.

## Test

`ExportedCountsTest.softflowdsBytesAreThoseOfTheIpPackets` is marked as expected to fail. The tester's case over IPFIX was run again, and was wrong in 5 epochs of 5.

## Cost

None.

## How it was closed

`FlowExportLimitsTest.countedPaddingLooksLikeALongerPacket` replaces the marked test. A switch that captures for itself with `capture://` has no such error.

## Padding is in the bound

For a softflowd that its templates, its options or its process show, `FlowBytes` counts the fewest bytes that a record's packets can have had, and puts the rest in the bound. `MiscountingExportersTest.softflowdsBytesAreThoseOfTheIpPackets` shows it.
That is up to 6 bytes for each small packet of TCP and 18 of UDP, so a flood of them can degrade sums of bytes.

## So are labels and trailers

softflowd also counts a trailer, such as a tap adds. The switch now watches a local one's card for frames that are longer than their packets ([I-18](I-18-losses-inside-an-exporter.md)). While there are any, 16 bytes of every packet move into the bound. A frame with more costs its epochs.
A remote one needs `frames_are_plain: true`. Over NetFlow v5, an exporter whose records show no routing has its padding bounded too.

`ProbeExportsTest` and `MiscountingExportersTest.aLabelIsNotAmongAPacketsBytes` show it. With a real softflowd and three labels, all six sums of bytes were right.
