# O-505. Cancels waited behind others' explains

**Fixed.** Cancels wait only for other cancels.

## How it showed

Found by a model that tested the operator's tools, and had not written them. 200 users each had two of the largest filters explained. Another's cancel took 8.4 and 5.6 s, on four busy cores.

## Cause

Cancels shared one queue with all pricing, so that a rush of commands would not crowd the log.

## Fix

They have their own, which holds such a rush back in the same way.

## Test

`BatchesTest.submissionsThatWaitForTheirTurnDelayNoCancel`.

## Cost

Up to 14 such commands can be at the log at once, not 8. That was not measured.
