# I-4604. Idle flows' last records degraded or removed a healthy router

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. An idle flow's last record had deltas of 0, its old totals and times of its own. Or a biflow's requests went on after its replies had ended. Every answer was `degraded`, and with totals of 32 bits the router was `missing`. At `eb42b7bc` all were right and `ok`.

## Cause

[I-3304's fix](I-3304-deltas-of-zero.md) knew old totals only by a start or an end that was repeated exactly.

## Fix

Totals that came with deltas are remembered by their key alone, and so are those of a biflow whose other direction goes on. Totals that were never counted still need the same start or end.

## Test

Three of `UncountedTrafficTest`, one of which checks that equal flows with only totals are each in the bound.

## Cost

A new flow with deltas of 0, and the same addresses, ports and totals as one that was counted, passes for that one's last record. Their bytes are the same. A counted record takes one insert and no longer two, which was not timed.
