# O-504. Going back to `d24b93b8` reused ids and changed answers

**Fixed.** The documented way back to that release is its forced start.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. The copied data directories were put back and started with the old build. The next query was `q-2` again, and a published answer became `no_data`.

## Cause

[O-303](O-303-going-back-reuses-ids.md) corrected only the changelog's steps for `0f1b7579`. The old build cannot be changed.

## Fix, test and cost

Only the changelog changed, so there is no test. Its steps were run once with three voters and both builds: the next id was new, and the lost epoch was 410.
