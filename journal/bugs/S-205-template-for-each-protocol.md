# S-205. A template for each protocol made a sampling router `missing`

**Fixed.** Two templates show two monitors only if they take turns for one kind of packet.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. One sampler with templates for UDP and ICMP was in no answer.

## Cause

The guard of [I-32](I-32-another-monitors-rate.md) took any two templates of one address family for two monitors.

## Fix

`MonitorDetector` compares templates within a family, protocol and direction.

## Test

`MisleadingRecordsTest.oneMonitorMayHaveATemplateForEachProtocol`. `aSamplerThatNoRecordNamesIsNotTakenForThatOfTwoMonitors` keeps the guard. A case like the first passes on real processes.

## Cost

Two monitors that never share a protocol pass for one, which is part of I-32.
