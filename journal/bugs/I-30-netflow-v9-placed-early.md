# I-30. NetFlow v9's flows were placed up to a second early

**Not fixed: [a limit of what any receiver can know](../../docs/reference/input-limits.md).** If a NetFlow v9 router always exports at about the same point in the second, and every one of its datagrams takes over 250 ms to arrive, its flows are placed late by that time, and by at most a second. `ok` answers then have a burst just before a close in the next epoch. No fix is possible.

## How it showed

Found by an independent tester of the clients and inputs. A scripted router with a right clock exported once a second, 800 ms into the second.
Its bursts from 0.35 to 0.65 s into an epoch were listed in the epoch before, in `ok` and exact answers, and were absent from their own. All 5 epochs of 5 were wrong.
A router that exported early in the second was exact, and so was softflowd. No real exporter has shown it.

## Cause

A v9 record has only uptimes, and the header that ties them to the clock has whole seconds. `FlowClock` kept the earliest time of boot that the headers allowed.
That comes near the truth only if some header is sent early in a second.

## Fix

The listener's own clock is right to within 250 ms, and a datagram's arrival less its uptime is the time of boot plus the transit. `FlowClock` now takes the least of those, within the range that all the headers allow.
So headers from all over the second still outweigh a slow path. Both limits loosen by 100 parts in a million, so that an uptime which drifts is followed. They begin anew after a restart of the router, a wrap of its uptime or a step of its clock.
A time of boot that the router states is kept, as before.

An independent tester of this fix found that a step back of under 2 s went unnoticed, and left flows up to a second late for hours. The headers' limit now lapses once those of 10 to 20 later seconds have not confirmed it.
A rerun still had one to three wrong epochs after the step. So no flow is now placed later than its datagram's arrival allows, beyond the 250 ms by which clocks may differ. By that tester's reading, a switch whose own clock was behind for a moment can likewise keep flows early. That was not run or changed.

**What remains.** A router that exports as each second begins, over a path of 600 ms, gives the same bytes at the same times as one that booted 600 ms later, and exports 600 ms into each second over a short path.
No listener can place both rightly. Calling both `missing` would take out every healthy router that exports on a timer.
The old rule was right for the first, and wrong on any path for a router that exports over 250 ms into the second, which is three timers in four. The new one is wrong only on a path that is never faster than 250 ms.
IPFIX with absolute times and NetFlow v5 have neither error.

## Test

In `NetflowClockTest`, four cases fail without the fix: a late export, a slow first datagram, a restart, and an uptime that drifts. Three are controls: an early export, a slow path with headers from all over the second, and a clock that is ahead.
`aRouterIsPlacedRightlyAfterItsClockWasSetBackByUnderASecond` fails without either change. `aRouterThatAlwaysExportsEarlyOverASlowPathIsPlacedRightly` is marked as expected to fail. It passed before the fix.
The tester's case was run again on real processes. The late router, the early one and `softflowd -v 9` were each exact in 5 epochs of 5.

## Cost

The case that remains is new. Flows are also placed late by the shortest transit. Where the headers decide, the estimate can move by some tens of milliseconds, which moves about 1% of a steady flow's epoch. That figure is reasoned, not measured.

## How it was closed

`FlowExportLimitsTest.aPathThatIsAlwaysSlowLooksLikeALaterBoot` replaces the marked test. It generates both routers, and compares their bytes and arrivals.
