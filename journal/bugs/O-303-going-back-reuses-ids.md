# O-303. Going back to copied data directories hung, or reused ids

**Fixed.** The documented way back to `0f1b7579` is a forced start, which draws a new id.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. The copies were put back and started with the old build. It waited for the later entries, or after a reboot gave `q-2` to a second query.

## Cause

The changelog advised the copies without saying how to use them. Putting every disk back is limit A, and the old build cannot be changed.

## Fix, test and cost

Only the changelog changed, so there is no test, and its procedure has not been run. Tokens must be enabled again, as after any forced start.
