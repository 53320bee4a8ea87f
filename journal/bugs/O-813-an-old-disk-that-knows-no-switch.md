# O-813. An old disk that knew no switch ignored later receipts

**Fixed.** Receipts stop an old log even if it names no switch.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. The disks were copied between the coordinators' upgrade and the switches', and later put back. The switches booted after the roll call.
The cluster stayed ready, gave out an id again, and changed an answer.

## Cause

Receipts counted only in a log that had a list of switches, and only until the time was proven. Without a list, the time was assumed.

## Fix

[K-23](K-23-fast-voters-publish-the-future.md) has such a log wait for most of its last contributors. [O-812](O-812-a-carrier-of-the-time-ends-the-guard.md) dropped both conditions.

## Test and cost

`WrongClocksTest.fastVotersWaitAfterAnUpgradeEvenIfTheirFirstSwitchIsFast` and `LateSwitchesIT` have one part each. In a cluster that has yet to count a switch, one false receipt stops it.
