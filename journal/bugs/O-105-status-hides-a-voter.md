# O-105. The status says that all is well while a voter is out of the log

**Fixed.**

## How it showed

Found by a model that tested the operator's tools, and had not written them. One voter's disk was full and its `/readyz` was 503, but `status` exited with 0.

## Cause

The status told only whether each member's peer port answers, and whether the coordinator that was asked is ready.

## Fix

It gives each member's `in_log` and `disk_room`, from the heartbeats. Both are concerns of `status`, and the console counts only voters in the log as spare.

## Test

`PeersLogsTest` and `MemberConcernsTest`.

## Cost

None.
