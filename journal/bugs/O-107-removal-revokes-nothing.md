# O-107. A removal can revoke nothing, without a word

**Open.** After a restore, `members remove` of a member that has not run since succeeds, but leaves its certificate valid.

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed twice in two runs, and not without the restore.

## Cause

By a reading: `MembershipState.restore` drops the backup's certificates, and only a running member notes its own.

## Fix

None has been tried. Proposed: restore them, and say so when a removal finds none.

## Test

None in the project yet.
