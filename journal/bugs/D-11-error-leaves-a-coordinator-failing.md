# D-11. An Error leaves a coordinator up and failing

**Fixed.**

## How it showed

Known from a reading of the code and the journal. A model that tested heavy use then cut direct memory to 64 MB. It ran out in two of four runs, and in one the coordinator still failed 50 s after the load had left, as the log's appender kept throwing. A dead periodic task was not shown.

## Cause

`ExitOnOutOfMemoryError` does not cover direct buffers. Netty, Ratis and the executors swallow an `Error`, and a periodic task that throws one is dropped.

## Fix

`FatalErrors` ends a coordinator or switch with status 3 when memory has run out or a class has failed to load. Sockets, the log's supervisor, threads that die and periodic tasks all report to it.
The coordinator's periodic tasks now run through `PeriodicTask`, which outlasts any other error. Ending on every `Error` was dropped: one request's stack overflow would end the process.

## Test

`FatalErrorsTest`.

## Cost

A shortage of direct memory that might have passed now costs a restart, at each coordinator that has it.
