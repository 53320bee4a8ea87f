# I-5107. A clock's step beside a lost datagram ends a router's templates

**Open.** `eb42b7bc` lost two epochs to the same faults.

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. A router's clock stepped by 2.5 s, 2 s after one lost datagram. Its templates came every 30 minutes, and it was `missing` to the run's end. It was seen once.

## Cause

A new boot after a gap is taken for a restart ([I-4608](I-4608-a-later-boot-kept-its-templates.md)).

## Fix

None. Asking that the new run's uptime be short would end it, but by reasoning would miss a failover to a standby that booted seconds after the first. The earlier fix stays, since without it records are read by another run's layout.

## Test

`RouterSamplersTest.aClocksStepBesideALostDatagramKeepsTheTemplates`, marked as expected to fail.
