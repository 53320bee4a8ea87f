# D-11. An Error leaves a coordinator up and failing

**Open.** A coordinator that runs out of direct memory can stay up without working.

## How it showed

Known from a reading of the code and the journal. A model that tested heavy use then cut direct memory to 64 MB. It ran out in two of four runs, and in one the coordinator still failed 50 s after the load had left, as the log's appender kept throwing. A dead periodic task was not shown.

## Cause

By a reading: `ExitOnOutOfMemoryError` does not cover direct buffers, and periodic tasks catch only `RuntimeException`.

## Fix

None has been tried. Proposed: end the process on any `Error`.

## Test

None in the project yet.
