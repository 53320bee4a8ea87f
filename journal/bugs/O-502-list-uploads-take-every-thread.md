# O-502. Uploads of large lists held every thread of the API

**Fixed.** Uploads wait only for each other, and one whose client has gone is dropped.

## How it showed

Found by a model that tested the operator's tools, and had not written them. 200 operators each sent a list of 100,000 prefixes, and another user's read took 58.9 s. With 14 MB bodies a coordinator of 1 GB ran out of memory.

## Cause

Lists were read in a monitor, on the shared workers, as in [H-108](H-108-list-readers-hold-up-answers.md). And a request could be withdrawn only from its own token's queue. In the pool's queue it kept its body, which no longer counted against the limit.

## Fix

Reading has its own queue and thread. Any request that has not begun is withdrawn when its connection closes.

## Test

`LargestRepliesTest.writersOfALargeListWaitOnlyForEachOther` and the coordinator's `WorkersTest`.

## Cost

None. In a repeat of the case the other user was not held up, and 196 of the 200 uploads were still reset: together they are far over the limit on bodies.
