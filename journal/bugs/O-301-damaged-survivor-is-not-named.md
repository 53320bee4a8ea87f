# O-301. A forced start by the runbook dropped queries that a slightly damaged disk held

**Fixed.** Waiting messages count what a forced start could read of a damaged disk.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. One voter was lost, one lagged, and the third had a bad bit in its last entry. Both survivors named the lagging one as newest.

## Cause

Since L-102 a damaged disk counts as empty, also in the message that O-101 corrected.

## Fix, test and cost

Each status says how far a damaged disk can be read, and only that message uses it. `RollCallTest.aWaitNamesTheNewestLogThoughItsDiskIsDamaged` shows it. A damaged disk is read twice.
