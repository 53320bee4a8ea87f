# K-23. Fast voters publish future epochs

**Open.** If all voters restart with clocks that are under two minutes fast and hear no switch, or hear only switches that are as fast, future epochs get their first answers too soon, without the other switches.

## How it showed

Found by reading, and reproduced on real processes by a model that tested recovery and had not written it. The voters returned three minutes fast, while the switches were paused.

## Cause

`ClusterTime.update` waits 5 s for switches, and then takes the slowest voter as the second witness.

## What is fixed

With no switch heard, nothing is published while the first unanswered epoch is over two minutes old. `WrongClocksTest.votersThatAllStartFast…` shows it, and two tests beside it have right clocks. The cost is that `no_data` answers wait for a switch after a long stop.

## What remains

Voters cannot tell fast clocks from a stop of that length, or a few fast switches from the few that are left. Waiting for most switches would leave the healthy ones unanswered after every power cut that takes the coordinators and half of the fleet. That was reasoned, and not built.
`norBeforeTheyHearMoreThanOneThatIsFastToo` is marked as expected to fail.
