# L-972. A switch that contradicted a sole voter's clock counted as its witness

**Fixed.** After a forced start, a sole voter with a slow clock could begin, and so could publish an epoch again.

## How it showed

`HistoriesIT.theSwitchesKeepASlowClockFromPublishingAnEpochAgain` failed once in a whole build. The voter's clock was 25 s slow, and it was ready. Its log had a `Begin` 5.3 s after it had caught up, and 140 ms before it first said that the clocks disagree.

## Cause

This is inferred from those times. The log had not yet counted any switch as installed, so no proof by most switches was needed. For five seconds only one of the two switches was heard, probably the one that had connected before the voter caught up. In passing runs, too, the clocks first disagree after 5.3 s.
After that wait a few switches count. A few that are ahead of the voters may not dispute the time, or one wrong clock could stop a cluster. But they were still taken as the second clock that `Begin` needs.

## Fix

`ClusterTime.hasHeardSwitches` is false while only a few switches are heard and they are ahead. The sole voter then waits for more switches, or for its clock to be corrected.
A second reader found that a non-voter would still pass those switches on as a witness, to a voter that had restarted. It no longer does.

An independent tester then found by reading that this wait was silent: the few do not dispute the time, so no disagreement was logged or shown, and `/readyz` advised retiring switches.
The log, `/readyz` and `highwater status` now say how far the switches are ahead, and what ends the wait.
Beginning by the later of the two clocks was weighed, and not built. One switch that is a year ahead would then put off every answer for a year, which cannot be undone.

## Test

`ClusterTimeTest.aFewSwitchesVouchForASoleVotersClockOnlyIfTheyAreNotAheadOfIt`.
`NewClusterTest.aSoleVoterSaysThatTheFewSwitchesWhichItHearsAreAhead` and `theStatusOfARestoredSoleVoterNamesTheFewSwitchesThatAreAhead` have the messages.
