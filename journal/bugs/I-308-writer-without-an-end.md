# I-308. A pipe's next writer ended the switch if no end was read between

**Fixed.** A pcap header between two packets of a live pipe begins a new capture.

## How it showed

Found by a model that tested the clients and connectors and had not written them. The writer restarted while the switch was paused, and the switch exited with "a packet claims 1799478451 captured bytes".

## Cause

A reader sees no end if the next writer has opened the pipe already, so the header was read as a packet.

## Fix

`PcapDecoder` reads it as pcapng does a new section, and the epochs between are incomplete.

## Test

`PipeLimitsTest.aWriterThatFollowsAnotherWithoutAnEndCostsOnlyTheEpochsBetween`. The first case passes on real processes.

## Cost

If the first writer also stopped inside a packet, the stream is damaged, and the switch exits to be restarted.
