# L-24. A machine that is put back with its memory can lose saved entries

**Fixed where the machine's monotonic clock or its hypervisor shows it. The rest is [limit B](../../docs/recovery.md#limits).** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

If a coordinator's virtual machine is put back to a snapshot that includes its memory, and it [cannot read the hypervisor's generation counter](../../docs/recovery.md), as on most machines and under the shipped systemd unit, it votes as if it had only paused. What it saved since is lost if the other voters that hold it are away at the next election. Restore disks only, and boot from them.

## How it showed

Found by an independent review of what the journal and the docs admitted, as part of K-1.

This was found by reading, as part of K-1, and is reproduced in `RecoveryModel`. A snapshot is taken of B. A and B save an entry while C is cut off. B is put back, and A fails. B and C elect a leader that lacks the entry, and it is overwritten when A returns.
It was then shown on real processes, where a frozen one stood for the snapshot. No real virtual machine was tried.

## Cause

[Recovery](../../docs/recovery.md) begins when a process starts, and this process has not started. Its memory agrees with its disk, and says that it is recovered.

## Fix

It is fixed where the hypervisor tells. Its VMClock device has a generation counter, which changes before a machine that was loaded from a snapshot runs again.
`MachineGeneration` reads it before each of Raft's requests is sent or served, and before each poll is answered. After a change the node refuses them all, until it has stopped Raft, forgotten its marks and crash records,
and connected as a new incarnation. It then recovers as after a start, and keeps its log. The device's layout was taken from Linux's header, and only a file has stood in for it.

Without word from the hypervisor, no fix is possible. Take a second world, in which B is only paused from the snapshot until the moment of its return, and nothing is saved meanwhile.
B has the same memory and disk in both, and C, which was cut off, has heard the same. In the second world they are a majority that never stopped, and must go on without A. So they go on in the first too.

Two other ideas were not built, since that argument holds against both. They could only make the loss rarer:

- The older *VM generation ID* reaches a program on Linux only as an event, some time after the machine has begun to run. Until then the two worlds are the same.
- A peer that holds a [durability mark](../../docs/recovery.md) higher than the one that the same process now shows could make it recover. But C was cut off, and holds none.

What is left is to try it on a real hypervisor, and then to have the systemd unit show the device. **Neither has been tried,** for want of a machine with that device.
Two lines for the unit, `BindReadOnlyPaths=-/dev/vmclock0` and `DeviceAllow=/dev/vmclock0 r`, pass `systemd-analyze verify`, but were never run. They are not shipped, since a fault in them could keep a coordinator from starting. Its user would need the right to read the device as well.

## Test

`RestoredMachineIT.aMachineThatIsPutBackWithItsMemoryRecoversBeforeItVotes` has the case on real processes. With the counter ignored, B and C went on without A. Now B waits for A, and nothing is lost.
The other case there shows that a pause needs no recovery, and that a cluster comes back when all of its counters change at once.

`UnseenFaultsTest.norDoesAMachineThatIsPutBackWithItsMemory` has no counter. It is marked as expected to fail, and ends with "saved entries were lost". The case before it puts back only the disk, and loses nothing.

## Cost

None without the counter. With it, each request between the logs opens and reads the device at both ends, which was not timed.
A machine that is suspended to a snapshot and resumed counts as restarted, and so may wait for an absent voter.

## How it was closed

It was wrong that only the hypervisor can tell: a machine that is put back has lost monotonic time. With [fixed seats](../recovery-with-seats.md), every message carries that time, and a peer ends a run that has lost 500 ms.
`RestoredMachineIT.aRestoredMachineThatOnlyItsMonotonicClockGivesAwayRecoversBeforeItVotes` fails without that check. A frozen process whose clock is set back stands for the machine; no real hypervisor was tried.
