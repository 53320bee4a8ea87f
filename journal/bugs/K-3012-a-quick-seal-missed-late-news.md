# K-3012. A capture's quick seal missed late drops and late frames

## How it showed

Found by a model that reviewed the project's record and code. It was not produced: a veth counts its drops at once, and we cannot stop a processor inside the kernel.

## Cause

[The seal's evidence](../own-capture.md#how-soon-it-seals) assumed that a driver which counts frames at once does the same for drops, that a frame reaches its ring within 20 ms, and that a kernel's queue stalls for at most 500 ms.

## Fix

Nothing shows a driver's timer before its first drop, so a physical card is given 2 s unless its driver is known to read the card on request. We read that in the sources of `i40e`, `ice`, `igb`, `igc`, `ixgbe` and `mlx5_core`, and ran none of them.
A longer fixed wait for a processor would guess again. `ReceiveFence` awaits a grace period of RCU after each close, which outlasts any work on a received frame. A frame that then turns out to be over 250 ms late costs its own epoch, which is still open. One that is less late counts in the next, as a clock's error allows. A stalled queue holds the seal for as long as it stalls.

A kernel with `nohz_full` refuses `membarrier`, and at first that refusal passed for a grace period. The fence now closes a packet socket there, which Linux frees only after a grace period. If that fails too, no close is passed, and it tries again.

## Test

`DriverDelayTest.aDriverThatMayCountItsDropsByATimerIsAwaitedThoughItCountsFramesAtOnce` and `ReceiveFenceTest`. That the grace period covers a frame is only reasoned, and the stalled queue has no new test. `CaptureIT` times a seal on a clock that it moves itself, and now holds that clock during the grace period, with the same limits.

## Cost

A capture on any other physical card is `slow`. Sixty grace periods took 15 to 72 ms, with a median of 32, on 32 cores at a load of 92. They overlap the 20 ms that were already waited. Closing a packet socket took 12 to 44 ms, with a median of 32, in 40 tries at a load of 89. No kernel with `nohz_full` was at hand, so that its close waits as well is only known from how Linux frees such sockets.
