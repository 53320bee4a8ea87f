# O-508. Readers of the switches held every thread of the API

**Fixed.** They wait only for other long replies.

## How it showed

A model that tested heavy use, and had not written the code, saw 200 readers of `/v1/devices` with 30,000 switches delay a cancel by 10.6 s. A repeat on two cores gave 9.5 s, and a late answer.

## Cause

As in [O-507](O-507-histories-fill-the-heap.md): 64 threads each wrote 6 MB, and starved the rest of the process.

## Fix

That of O-507.

## Test

`LargestRepliesTest.readersOfTheSwitchesDelayNoShortReply`, which timed out without the fix.

## Cost

That of O-507.
