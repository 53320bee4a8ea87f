# S-7. A burst of pairs just before the close was not shed

## How it showed

A million packets in the last 20 ms of an epoch put the switch's seal 2.1 s after the close, so it missed every first answer. In the last millisecond they overflowed the send buffer, and the epoch was never sealed.

## Cause

`PairThrottle` forecast the rest of the epoch as a recent rate times the time that was left. Near the close that is almost nothing, however large the backlog is.

## Fix

Pairs that come faster than two uplinks could send them are a burst, and a burst is taken to bring as much again, whatever time is left. The usual order of shedding then applies.
A burst can also turn to one count after another, which no forecast can follow. So from 100 kB beyond the limit every count's probability halves with each further 4 kB.

## Test

`BurstAtTheCloseTest` runs a real switch and pacer in virtual time. Six of its nine cases fail without the fix. With it, the seal left at most 1.06 s after the close in all nine.
They include 30 counts, IPv6, and a burst that turns to each count in its turn.

## Cost

The counts that a late burst matches are `degraded`, where the whole switch was missing. The second rule spares no count, so it can also degrade one that is inside its envelope.
