# H-108. Readers of a large list hold up reads of answers

**Open.** While hundreds of clients read a large prefix list, a read of an answer can take over 20 s.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. 200 viewers read a list of 100,000 prefixes. Another viewer's latest answer took 24 and 15 s.

## Cause

By a reading: `PrefixLists.withEntries` renders the list for each reader, inside a monitor on which all workers then wait.

## Fix

None has been tried. Proposed: render each version once, or send it in pieces.

## Test

None in the project yet.
