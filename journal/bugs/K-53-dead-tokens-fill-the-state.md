# K-53. Dead tokens fill the state for good

**Open.** After about 70,000 tokens have been issued, new queries and tokens are refused, even once those tokens have expired.

## How it showed

Known from a reading of the code and the journal. A model that tested heavy use then issued 73,541. After all had expired, a query and a token both got 422.

## Cause

By a reading: nothing removes a token, and each counts towards the largest backup. Cancelled queries likewise take room for the whole retention.

## Fix

None has been tried. Proposed: forget dead tokens after a while, and keep cancelled queries in the store.

## Test

None in the project yet.
