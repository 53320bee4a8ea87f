# K-216. An early alert is sent again with a later start (open)

A model that ran the promises on real processes saw it after all coordinators were killed. Another showed it in one process.

## How it shows

A notice fires an alert at an Alertmanager, and the leader stops before it has saved that. The next leader first reads a later epoch, and sends the alert with a start 5 s later. A webhook is not affected.

## Cause

A lease is sent before the log has it, and notices are not kept.

## Why it is open

Saving it first would put a round of the log before every early route. That was not tried.

## Test

`AlertDeliveryTest.anEarlyLeaseKeepsItsStartIfItsLeaderDiesBeforeSavingIt` is marked.
