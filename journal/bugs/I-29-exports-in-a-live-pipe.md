# I-29. IPFIX in a live pipe was taken at face value

**Fixed.**

## How it showed

Found by an independent tester of clients and inputs, at `b8e48d7c`.

Biflows, and records that stated a rate of 1 in 2, gave `ok` answers with 500 packets for 1,000. A listener counted the same messages rightly.

## Cause

A live pipe read IPFIX as a trace is read. It also counted flows from egress, and gave all of a long flow to the epoch of its end.

## Fix

`PipeRecords` looks at each record before it is passed on. A record with reverse counts, or from egress, spoils its epoch. A stated rate other than 1, or a flow that spans a close, spoils the next ten minutes too, since neither shows in every epoch. The switch says to use a listener (`records_need_listener`).

What stays open: until that first sign, the stream is that of a writer which holds nothing back, and whose switch must be in the first answer. Only refusing every pipe whose template has a start time would close it for long flows, and nothing would for a rate that is not yet stated.

## Test

`PipeGapsTest.liveIpfixThatOnlyAListenerCanCountSpoilsItsEpoch` and `soDoesARateInOptions`; `aReplayOfIpfixIsTakenAtFaceValue` is a control. Both of the tester's pipes were then `missing` from all five epochs.
`soDoesTheFirstFlowThatWasHeldBack` is marked as expected to fail.

## Cost

A pipe from a real flow cache is now `missing` nearly always. Each record of a live pipe is read once more; that was not timed.

## How it was closed

Live IPFIX in a pipe now goes through `Collector`, and its source must state how long the writer holds a flow. [One path for each piped format](../one-path-for-each-pipe.md) has the rules. `PipedExportsTest.theFirstFlowThatWasHeldBackIsInItsEpochs` replaces the marked test.
