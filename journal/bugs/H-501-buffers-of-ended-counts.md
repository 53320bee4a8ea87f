# H-501. The heap grew while distinct counts came and went

**Fixed.** A merging thread drops the buffers of counts that have left the plan.

## How it showed

A model that tested heavy use saw the live heap rise from 100 to 117 MB in an hour of churn. In a repeat, two histograms 22 minutes apart showed 16 MB more, of which 9 MB were arrays of longs, and `RowBuffers` had risen from 389 to 1,277. After 8, 30, 52 and 72 minutes the heap held 141, 157, 166 and 170 MB. That run had no faults, and all 43,913 answers that it counted again were right and on time.

## Cause

Each thread kept a buffer for every distinct count that it had ever seen, until together they reached 16 MB.

## Fix

`RowWriter` drops those that its schema lacks.

## Test

`RowWriterTest`. The soak was not repeated with the fix.

## Cost

None.
