# S-933. A restarted switch fetched unused prefix lists before the one that it needed

**Fixed.** It asks for the lists in use first.

## How it showed

A switch restarted while two unused lists of 1.36 MB existed, and a query on a small list lacked its first whole epoch ([the record](../runs/testing-missed-edits-and-lists.md)).

## Cause

The switch asked for lists in the order of their ids, and a coordinator sends in the order of the requests.

## Fix

`PrefixListCache` puts the lists that some query reads first. A coordinator had taken the first request for the oldest list that a switch lacks, and now takes the least id.

## Test

`OutagesTest.aRestartedSwitchFetchesTheListsInUseFirst`. Three earlier forms of it passed without the fix. Two narrowed the link, probably so that the large list's window filled and let the small one through. The third restarted 2 s before the epoch, which left time for everything.

## Cost

None. A live capture that restarts still misses a list's queries until that list has arrived, which takes up to 2 s for each megabyte.
