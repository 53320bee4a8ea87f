# K-20. A store that was over its limit dropped too little, and filled the disk

## How it showed

Found by a developer at work on another bug.

One coordinator on a file system of 600 MB got 200,000 keys an epoch from 14 queries. After 11 minutes it logged that its store was over 300 MB, "so it keeps only 3587 s".
It dropped nothing. After 19 minutes the disk was full, and no answer was published from then on. That was at `fde09d94`.

## Cause

Each tick moved the start of retention on by three epochs. On a cluster that is younger than its retention, those epochs have no answers, and it took up to half of that time to get through them.
Three epochs a tick are also too few wherever new answers are over three times as large as the oldest.

## Fix

Ticks count from the oldest epoch that has an answer. If the store is an eighth over its limit all the same, they drop 32 epochs each.
With the default limit that happens only when the disk is about to fill, so the promised hour is as safe as before.

## Test

`RetentionTest.aYoungClusterKeepsItsLimitToo` and `aClusterWhoseAnswersHaveGrownFortyfoldKeepsItsLimit` fail without the fix.
The first case was run again, with [K-1](K-1-keys-and-answers-expire-early.md)'s limit on spare keys switched off, at a load of 35 to 90. The oldest answers went from the twelfth minute on, and every epoch that was sampled had its answers through all 21 minutes.
Up to 572 MB were in use, since the log and its snapshots hold on to dropped files. So a disk that small still has little to spare.

## Cost

Ticks have a new field. A store that is dropping in haste can lose up to 32 epochs more than it had to.
