# Y-4. Answers were late while a coordinator copied 10 GB of history

**Open.** The cause is not known.

## How it showed

In `HistoryBench`, a coordinator with an empty disk copied 10.9 GB in 304 s. Of 1,220 answers, 46 came after more than 3 s, and the last after 3.8 s. [An earlier run](../history.md#a-return-with-an-empty-disk) had 20 late ones.

## Cause

The trouble began 52 s into the copy and lasted 20 s, or four epochs. All three coordinators found their links late, the leader changed, and answers were proposed over half of the switches or none. No other epoch was late.

All processes shared three cores and one disk with other work, at a load average of about 45. A starved machine would explain it, since the copy is paced evenly. But neither processor time nor the disk's waits were recorded.

## Test

`HistoryBench` fails if an answer is late, and keeps its logs. It takes six minutes, so no tier runs it. It needs a run on a quiet machine.
