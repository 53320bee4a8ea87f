# O-108. A resize undoes --no-aggregator

**Open.** A voter that was taken out of the report path takes reports again after a resize.

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed twice in two runs, and not with a plain restart.

## Cause

By a reading: `MembershipState.replaceVoters` takes the file's default over the saved role.

## Fix

None has been tried. Proposed: keep the saved role unless the file states one.

## Test

None in the project yet.
