# PF-7. A switch could pass 2 Mbps on the wire

**Fixed.** A switch counts TCP's retransmissions on any Linux from 4.6 on. Elsewhere it connects only to loopback addresses, and says why.

## How it showed

Found by an independent review of the promises, from outside and under faults, at `71beb445`.

After packet loss, a switch's retransmissions and what had waited in its socket left together with new reports. One second had 364,347 bytes of TCP payload at the switch's own interface, where 250,000 are allowed.
That was in `lab chaos --seed 7310 --isolate --switches-per-process 1 --workload wide,switches=6,load=0.25 --faults 18 --kinds switch-loss`. The switches' own meters stayed within the budget, so `lab check` passed.
A switch with helper threads also held the lists of up to 16 batches, which depend on the traffic and were not charged as counters.

## Cause

`Pacer` charged bytes when they were handed to a socket, and never charged retransmissions. The JDK's sockets cannot say when bytes leave, or how often.

## Fix

A switch now uses Netty's native transport, and reads `TCP_INFO` (`KernelSockets`). Bytes that wait in a socket keep their room until they have left, and retransmissions are charged when they are seen.
Nothing can hold a retransmission back, so reports also leave room for all unacknowledged bytes to be sent once more. If even that room is used up, the switch resets the connection.

A second reader found that this could stall a switch for good. The kernel counts a segment twice as sent, and never as retransmitted, if the host's own queue or firewall refuses it. Such bytes seemed unacknowledged for as long as the connection lasted, and took the reports' room.
They are now limited to what the segments in flight can hold.

In an isolated lab the clients' record has the fullest second at each switch's interface, by tcpdump, and `BUDGETS` checks it. A capture that missed packets fails the check.

A switch that starts helpers sets 2,048 counters aside for the lists that wait for it, and admission holds as many there. A helper whose list does not fit keeps it in hand, and reads no further.
The 20 batches of raw records have a fixed size of 350 kB, and remain part of the input buffer.

Without the native library, as with a `noexec` `/tmp` or on another processor, a switch reads the same figures from the JDK's socket (`JdkSocketOption`). Before 4.19, Linux counts only segments, which are charged as full.

A socket that says nothing cannot be paced: the loss has no limit, so neither have the resends of any byte. So on other systems a connection to another host is failed before it has sent anything.

## Test

`OutagesTest.whatWaitedInASocketKeepsWithinTheBudgetOnTheWire` was marked as expected to fail, and now passes. `PacerTest` has a socket that stalls and loses up to 30% of its segments.
`KernelSocketsTest`, `HelperThreadsTest`, `CheckerTest` and `ChaosIT` cover the other parts.
`KernelSocketsTest` also asks a real socket of the JDK, and has the refusal. These replace a marked test of the pacer on a socket that says nothing. No old kernel or other system was run.

The run above was repeated on three cores, with a load average of 73. Its fullest second had 244,121 bytes, of which 61,375 were retransmissions. The record's figures equalled those of `wire_meter.py` for all six switches.
That run still failed `BUDGETS`: a switch's own meter showed 279,632 bytes, since it counts bytes that a reset had discarded unsent. Seed 22 of `KnownGapsTest` failed alike. So the pacer now keeps two windows, one of what was written and one of what left, and obeys both.
(With one window for both, a switch that left a narrow link at the close was late, in seed 3 of `TENFOLD_STORM`.)

With two windows the run passed, at a load average of 57. Its fullest second had 238,061 bytes, and every switch was in every revision 0.
With one window, seed 7306 passed too, with 233,001 bytes through 12 faults of `switch-loss,loss,slow-link,cut-third,cut-home,lost-acks`.

For the stall, a firewall rule on one of two real switches dropped 35% of its larger outgoing packets for 35 s. After 20 s that switch was in no answer or revision, although it stayed connected, and it had not returned 40 s after the rule had gone.
With the limit it was in all 14 first answers. `KernelSocketsTest.whatTheHostItselfDroppedIsNotWaitedForOnceAllIsAcknowledged` has a real socket's figures, and fails without the limit.

## Cost

A switch on another system than Linux 4.6 or newer no longer reaches coordinators on other hosts.

The last of a full window waits for acknowledgements. With the real sender on a modelled link, up to 192 kB left in the same millisecond as before. The 225 kB that a switch may plan for a close left one or two round trips later:
1 to 2 ms at a round trip of 1 ms, and 40 to 80 ms at one of 40 ms. Under loss, retransmissions now take the place of new reports.

A switch with over 3 million records an epoch has 3% fewer counters for queries. Its helpers may also read less far ahead, and what that costs in speed was not measured.
