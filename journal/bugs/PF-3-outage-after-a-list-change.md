# PF-3. An outage just after a list's change leaves its queries without data

**Open.** If the majority is lost before the switches have a list's new version, queries that use the list are `no_data`, or lack switches, until it returns. No revision adds them.

## How it showed

All coordinators were paused 0 to 300 ms after a list was replaced. In one run two were down for six minutes, and 71 epochs in a row were `no_data`.

## Cause

A version's first epoch is fixed when it is saved, whether or not any switch gets it. Only a switch's home sends the content, and only when asked.

## Fix

None has been tried yet. Save and send the version first, and commit its first epoch once the connected switches hold it. Let any coordinator send the content.

## Test

`OutagesTest.aListThatWasReplacedJustBeforeAnOutageCostsNoSwitch` is marked as expected to fail. Its control waits 1.5 s before the outage.

## Cost

None, since nothing has been changed.
