# O-105. The status says that all is well while a voter is out of the log

**Open.** `highwater status` reports nothing when a reachable voter has left the log, so stopping another voter can stop the cluster.

## How it showed

Found by a model that tested the operator's tools, and had not written them. One voter's disk was full and its `/readyz` was 503, but `status` exited with 0.

## Cause

By a reading: `Health.addCoordinators` reports only the peer port, and `StatusCommand.concerns` sees one coordinator's readiness.

## Fix

None has been tried. Proposed: show each member's log state and disk room, and make both concerns.

## Test

None in the project yet.
