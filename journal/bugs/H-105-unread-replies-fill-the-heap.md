# H-105. Unread replies fill the heap

**Open.** A client that does not read the replies to a few large refused batches can fill a coordinator's heap.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Each refused batch of 4 MB held 340 MB. After five, a coordinator with 2 GB kept failing `/readyz`.

## Cause

By a reading: each `Problem` holds JSON trees of the query and its offers, and `Exchange.send` counts only the piece being sent.

## Fix

None has been tried. Proposed: keep results as bytes, and claim them in `Connections` until they are sent.

## Test

None in the project yet.
