# R-934. While a switch was dead, revisions after missed edits took 17 s or more

**Fixed.** The merges that add such switches no longer wait one by one.

## How it showed

Found by a model that tested the core and had not written it, at `13b823cd`, in two runs of two.

One of six switches was dead. Three others were cut off 2 s apart, with an edit of a `device` filter after each. An unedited query had them 1.6 s after their return. The edited one took 17.4 s, and one of its epochs still lacked two after 45 s.
A window that was not edited took 19.8 s, since it waits for earlier epochs' revisions. With no dead switch, all took at most 6.2 s.

## Cause

A revision waits a second for more late switches, unless all are in. Each earlier measurement needs merges of its own, and each of those waited again. The chain then outlasted the old versions, which is probably [R-931](R-931-edit-in-a-long-cut.md).

## Fix

Once an epoch's merges have come to a missed edit, further ones over the same switches do not wait (`MergeScheduler`).

Sparing every repeated merge the wait passed the test too. It was not kept: in a storm, a revision whose commit is slow would be merged a second time.

## Test

`OutagesTest.aDeadSwitchDoesNotDelayTheRevisionsOfThoseThatMissedEdits` failed, and passes.

## Cost

None was seen. The number of merges still grows with the square of the measurements that the late switches made, so many more than three could take over 10 s. That was not tried.
