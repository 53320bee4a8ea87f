# I-302. One prompt record hid how long others waited

**Fixed.** An epoch waits for the longest delay of recent records.

## How it showed

Found by a model that tested the clients and connectors and had not written them. Each datagram ended with a flow that was exported at its FIN, and two `ok` answers lacked a flood that was still held.

## Cause

`FlowTimeouts` kept only the delay of the last record.

## Fix

It keeps the largest of the last 15 to 30 s, from the core's flows too if they share a template with the edge's.

## Test

`HeldFlowsTest.aPromptRecordDoesNotHideHowLongOthersWait`. The first case passes on real processes.

## Cost

Revisions are later for half a minute after a queue has emptied.
