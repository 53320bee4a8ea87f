# I-16. A pipe dropped packets that were slightly out of order across a close

**Open.** A packet that reaches a pipe over 100 ms out of order across a close comes after the seal. It is dropped and counted as `records_late`, and its epoch's `ok` answers lack it.

## How it showed

A writer put 200 packets of an epoch's last milliseconds after the first of the next, as a capture from several queues can. Five answers of five were `ok` with 10,000 of 10,200 packets.

## Cause

The switch seals an epoch as soon as it is given a record of the next. The pipe let records that were under 10 ms out of order pass without a mark, and the switch then dropped them.

## Fix

`PipeSource` holds an epoch's first records back, and passes the stragglers on before them. The wait ends with a record or frame that is 100 ms into the epoch, after 100 ms if the pipe is empty, or when 8,192 records wait.
A straggler that comes after that spoils its epoch, however little it is out of order. One that comes after the seal is dropped and counted. The contract allows that for a trace, but not for live input.
No wait covers every disorder. The next step would be to wait as long as the worst that has been seen.

## Test

`PipeGapsTest.aRecordThatIsSlightlyOutOfOrderAcrossACloseComesFirst` and `oneThatComesAfterAllThatCanWaitSpoilsItsEpoch` fail without the fix. With it, the first case had 10,200 packets in revision 0 of all five answers.
`oneThatComesAfterTheSealDoesNotLeaveItsEpochShort` is marked as expected to fail.

## Cost

A pipe's switch seals up to 100 ms later, and its input buffer can take up to three times the queue's 8,192 records.
