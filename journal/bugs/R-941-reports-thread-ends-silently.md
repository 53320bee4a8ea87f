# R-941. An exception ended the `reports` thread, and the process lived on

**Fixed.** The process now exits with status 3.

## How it showed

A bug in an experiment threw while a peer's message was handled. The coordinator stayed up, and took no more reports.

## Cause

The thread's executor ends at a task's first exception. Tasks that it then rejected were dropped as if the process were closing.

## Fix

[A thread that fails ends its process.](../failed-threads.md)

## Test

`FatalErrorsTest` has a thread that dies, an essential task and an isolated one. `SwitchInboxTest` has a switch's message that throws.

## Cost

A bug in the report path's tick now restarts the coordinator, where it was logged.
