# H-106. Unknown field names end a coordinator

**Open.** A few hundred requests with very long unknown field names end a coordinator that has a 1 GB heap.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. With five new names of 49 kB in each body, it ran out of memory after 414 and 474 requests.

## Cause

By a reading: `QueryJson.STRICT` lets Jackson keep field names in a shared table.

## Fix

None has been tried. Proposed: limit a name's length, or turn that table off.

## Test

None in the project yet.
