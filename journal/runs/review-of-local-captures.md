# Review of the fixes for local captures and probes, and for a filling disk

A second reader tried to break the last fixes of I-5, I-18, I-20, I-22, K-1 and K-20. Real processes ran on three shared cores, at a load of 40 to 90. Each case ran once.

## What broke

Only the second case was shown on real processes. The others were shown by tests, with files like those of Linux. No real card was made to drop.

| case | before | after |
| --- | --- | --- |
| a pmacct is held up, and its traffic stops just afterwards ([I-22](../bugs/I-22-traffic-that-comes-and-goes.md)) | complete, without the lost samples | `missing` |
| tcpdump with `-Q in` and a sixteenth of the buffer, and 50,000 frames a second leaving ([I-20](../bugs/I-20-drops-before-a-capture.md)) | `missing` from 11 epochs of 11 | exact in every revision 0 |
| one drop at the card (I-20) | out of the first answers for a minute | back within three epochs |
| drops at the card beneath a VLAN (I-20) | complete | `missing` |
| a sound probe that is busy at five looks in a row, or whose kernel does not show where it sleeps ([I-18](../bugs/I-18-losses-inside-an-exporter.md)) | `missing` | in the answer |
| a probe is stopped for under half a second, and its buffer overflows (I-18) | complete | `missing`, if a look finds it so |
| a flood of keys, with a `retention_seconds` of a day ([K-1](../bugs/K-1-keys-and-answers-expire-early.md)) | spare keys were never limited | they are, once the store is an eighth over its limit |

The shorter wait after a drop has a price. Drops that recur every 10 to 60 s, just before a close, at a driver that counts late, can again be counted after the seal.

## What held

- **A real pmacct that was paused for 0.7 s in a flood** was `missing` from those five epochs, before the fix too. After it, one of the five epochs that followed was `missing` as well.
  With traffic that comes and goes it was `missing` from 5 of 19 epochs, as before. Steady pmacct and softflowd were in every epoch after their start.
- **A switch that is not root, or has its own process namespace,** had tcpdump, pmacct and softflowd in every epoch after their start, but one. That was the last of a pipe whose traffic ended at the close, which [waits for a frame](../../docs/how-to/traffic-sources.md#capture-on-a-card). A probe in another network namespace was only reasoned about.
- **A listener that can write nowhere** is `missing` ([I-5](../bugs/I-5-silent-line-card.md)). That was kept: the shipped unit has a folder, the switch names two remedies, and a temporary folder would bring the wrong answer back.
- **The sharded merge** keeps the disk's limit on spare keys, and now has a test. K-20 was only read.

## The arguments that no fix is possible

- **I-5 and I-20** hold, now that the cards beneath a VLAN are read.
- **K-1** holds for a long outage only. Revisions and the envelopes' keys have bounds, for which admission could reserve, at a high price.

## Changed tests

- `PipeGapsTest.dropsAtALocalCapturesCardSpoilTheirEpochs` had its last check moved from 25.5 s to 27.1 s. **The old time was right,** since the move hid that the switch was late three epochs after a drop. It is restored.
- `ExportGapsTest.runUntil` waits for the streams' file at each step. That is as strict, since its clock is virtual.
- This review replaced `aCardThatHasDroppedIsGivenTimeToCountForAMinute`, which demanded the wait that was too long. It now has a drop 6 s before the close, where it had one 19 s before.
