# I-16. A pipe dropped packets that were slightly out of order across a close

**Fixed.** A live pipe must come from `highwater capture`, whose statistics settle each epoch, so no wait guesses at late packets ([the decision](../only-our-capture-in-a-pipe.md)). A packet that reached that capture itself late could still leave its epoch whole, and now spoils it. The tests are `LiveCaptureRulesTest.liveClassicPcapIsRefusedBeforeAnyPacketCounts` and `RemoteCaptureTest.aPacketThatReachesTheCaptureAfterItsCloseSpoilsItsEpoch`. The sections below describe the earlier, partial fixes.

## How it showed

Found by a second reader of earlier fixes ([record](../runs/review-of-pipes.md)).

A writer put 200 packets of an epoch's last milliseconds after the first of the next, as a capture from several queues can. Five answers of five were `ok` with 10,000 of 10,200 packets.

## Cause

The switch seals an epoch as soon as it is given a record of the next. The pipe let records that were under 10 ms out of order pass without a mark, and the switch then dropped them.

## Fix

`PipeSource` holds an epoch's first records back, and passes the stragglers on before them. The wait ends with a record or frame that is 100 ms into the epoch, after 100 ms if the pipe is empty, or when 8,192 records wait.
A straggler that comes after that spoils its epoch, however little it is out of order.

At first the seal left with that wait's end, which on a fast link came after a few milliseconds, and a later straggler was only counted. Now the switch keeps the epoch's last frame until 500 ms after the close, or for `export_delay_ms`, and measures on meanwhile ([I-9](I-9-unreadable-frames-in-a-pipe.md)).
Both waits also grow to a quarter more than the worst disorder that was seen anywhere in the last 7.5 to 15 s, so a writer that is always far out of order is late and whole.
A second reader found that a straggler every 20 s was then forgotten in between, and gave a wrong answer each time. `Disorder` now remembers disorder that returns within an hour, for twice as long as it stayed away.

No wait covers every disorder. Until its first such straggler, a pipe is byte for byte a sound one, which must be in the first answer within 3 s. That answer never changes, and a revision must have more contributors, so it cannot put the same ones right.
Nor can the first straggler be remembered for good, since a writer that has had only one is healthy again, and a wait of over a second would keep it out of every first answer.
A longer wait would only move the limit, and by under a second if the switch is to stay in the first answer. An operator who knows of worse disorder can state it as `export_delay_ms`.

## Test

`PipeGapsTest.aRecordThatIsSlightlyOutOfOrderAcrossACloseComesFirst` and `oneThatComesAfterAllThatCanWaitSpoilsItsEpoch` fail without the fix. With it, the first case had 10,200 packets in revision 0 of all five answers.
`oneThatComesAfterTheSealDoesNotLeaveItsEpochShort` and `disorderThatHasBeenSeenIsWaitedFor` cover the second fix. With it, a real tcpdump was in revision 0 of every epoch, on a busy link and on an idle one.
`disorderThatReturnsIsRememberedForLonger` covers the third. On real processes, stragglers that were 900 ms late every 20 s made four answers of four wrong before it, and only the first two after it.
`norDoesTheFirstOneThatIsASecondLate` is marked as expected to fail.

## Cost

A pipe's switch seals 500 ms after the close, so first answers that wait for it are up to that much later. With an `export_delay_ms` of over about a second it is only in a revision. Its input buffer can take up to three times the queue's 8,192 records.

## How it was closed

In [the switch's own capture](../own-capture.md), an epoch ends only when every ring has been read past its close. For other writers, `PipeLimitsTest.aFirstStragglerLooksLikeNoPacketUntilItComesAndThenGuardsLaterEpochs` plays both histories. Writing it showed that the pipe did not always count such a packet as `records_late`; it now does.

## Why the rest has no fix

Take a sound pipe, and one that differs only by a packet that is written 3 s after its close. The first must be in the first answer, by 3 s. Until then both have the same bytes at the same times, so the second gets that answer too.
The late packets can be any number, so no bound covers them. A revision cannot mend it, since the first answer never changes. Each longer wait only moves the limit, and delays every first answer.
Nothing in a pcap shows the risk beforehand. An operator who knows of it has `export_delay_ms`, and `highwater capture` has none. `PipeLimitsTest.theFirstStragglerIsInItsEpochOrSpoilsIt` is marked.
