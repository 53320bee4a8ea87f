# I-305. A port that overlapped with its replacement was left out

**Fixed.** Listed ports must outlast the first minute of a new unlisted one.

## How it showed

Found by a model that tested the clients and connectors and had not written them. Traffic moved to a new bundle with an overlap of 90 ms, and all later answers were `ok` and empty.

## Cause

One sight of the listed port after the other had begun cleared that for good.

## Fix

Through that minute, `EdgePorts` wants the listed ports seen after each close. Ports that had traffic when the exports began are exempt.

## Test

`EdgeListTest.aPortAndItsReplacementMayOverlap`, with `aNewCorePortCostsNoEpoch` as its control. The first case passes on real processes.

## Cost

An edge port that falls idle within a minute of a new core port needs `core_interfaces`.

The stricter rule of [I-604](I-604-port-joins-a-busy-bundle.md) has since replaced this one.
