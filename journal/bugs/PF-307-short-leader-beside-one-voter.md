# PF-307. A leader that is short of room keeps the lead while a voter is away

**Fixed.**

## How it showed

Found by a model that tested the fix of L-108, and had not written it. On shared cores the short disk still led after 90 s, and the follower was not back.

## Cause

The lead moved only if the other voters within reach were a majority. A follower that waits for its copy is not within reach. So the fix worked only if the lead had moved before that follower left, and never came back.

## Fix

One other voter with a current log is enough, since a leader votes for its successor.

## Test

`VotersDisksTest`. It had asserted that the lead stays in this case, which was the bug. It now asserts that it moves, and that it stays if the other voter's log is not current.
On real processes, with the follower stopped before the disk filled, the lead moved once and the follower rejoined.

## Cost

One election, while no voter is spare.
