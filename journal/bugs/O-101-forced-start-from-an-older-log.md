# O-101. A forced start by the runbook drops queries that a surviving disk holds

**Fixed.** A roll call's messages name the newest log of all members.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. Two voters were lost while the third was behind. A non-voter had everything, but both survivors named the voter.

## Cause

The messages named the log that an election needs, which is the newest among voters.

## Fix

They name the newest among all members that answer, with its last entry. The runbook says how to compare messages that differ.

## Test

`RollCallTest.everyWaitNamesTheNewestLogThoughANonVoterHasIt`. It was not run without the fix. The original case failed before the fix and passed after it.

## Cost, and what remains

It costs nothing. A disk that is ahead of the founder still obeys an order to join. A survivor that has not rebooted holds no roll call, so its message names no log.
