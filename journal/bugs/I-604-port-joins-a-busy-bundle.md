# I-604. A port that joined a busy bundle was left out

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With spoofed sources, or over sFlow, all 6 answers after the move were `ok` without the flood.

## Cause

The fix of [K-29](K-29-unmatched-edge.md) knew a move only by a repeated pair of addresses.

## Fix

That guess is gone, with the spells and overlaps before it. While an unlisted port has traffic, an epoch needs every listed port to have been seen after it, or `core_interfaces`.

If the bundle sampled for itself, the port's own later samples were taken to be from egress. They now spoil their epochs, unless their output is listed.

A third form had another cause. If the bundle samples for itself, `SampleDirections` took its new member's samples for egress. It now doubts them.

## Test

`EdgeListTest.aMembersSamplesAreNotLeftOutBesideItsBundlesOwn` and `EdgeListTest.aPortThatJoinsABusyBundleIsMissedThoughItsTrafficThenChanges`, and `SflowTwinHistoriesTest.aPortThatJoinsABundleWhichSamplesTooIsNotLeftOutUnseen`.

## Cost

An edge port that falls idle beside exported core links needs that line ([S-201](S-201-idle-backup-port.md)).
A router that names a member on ingress, and its bundle as the output on egress, must list that bundle too.
