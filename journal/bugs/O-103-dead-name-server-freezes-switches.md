# O-103. A dead name server freezes switches

**Open.** If coordinators have host names, and one of them and a name server are down, first answers lack healthy switches about every 35 s.

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed in 7 and 5 epochs of 24. Revisions brought the switches in. Numeric addresses held.

## Cause

By a reading: `TlsConnection.dial` looks names up on the switch's event loop.

## Fix

None has been tried. Proposed: look them up on other threads, as `Links` does.

## Test

None in the project yet.
