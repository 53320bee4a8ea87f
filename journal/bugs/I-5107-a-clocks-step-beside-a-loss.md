# I-5107. A clock's step beside a lost datagram ended a router's templates

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. A router's clock stepped by 2.5 s, 2 s after one lost datagram. Its templates came every 30 minutes, and it was `missing` to the run's end. `eb42b7bc` lost two epochs to the same faults.

## Cause

A new boot after a gap was taken for a restart ([I-4608](I-4608-a-later-boot-kept-its-templates.md)).

## Fix

A step moves the stated boot and the headers' time by the same amount against our own clock. A restart, or a failover to a standby that booted seconds later, moves only the boot. So a boot that has moved with the headers is the same boot.
Asking that the new run's uptime be short was only reasoned: it would miss that failover.

## Test

`RouterSamplersTest.aClocksStepBesideALostDatagramKeepsTheTemplates`. As a marked test it moved the boot and not the headers, which is the standby's failover. It now has steps both ways, which count, and that failover and a restart with a step, which do not.

## Cost

Headers have whole seconds, so a step of 2 to 2.25 s may still pass for a restart.
