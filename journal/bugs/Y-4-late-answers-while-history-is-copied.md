# Y-4. Answers were late while a coordinator copied 10 GB of history

**Closed, with no change.** It does not happen on cores that no other work takes.

## How it showed

In `HistoryBench`, a coordinator with an empty disk copied 10.9 GB in 304 s. Of 1,220 answers, 46 came after more than 3 s, and the last after 3.8 s. [An earlier run](../history.md#a-return-with-an-empty-disk) had 20 late ones.

## Cause

The trouble began 52 s into the copy and lasted 20 s, or four epochs. All three coordinators found their links late, the leader changed, and answers were proposed over half of the switches or none. No other epoch was late.

All processes shared three cores and one disk with other work, at a load average of about 45. A starved machine would explain it, since the copy is paced evenly. But neither processor time nor the disk's waits were recorded.

## Test

`HistoryBench` fails if an answer is late. It takes six minutes, so no tier runs it. Three runs on an otherwise idle machine of 32 AMD EPYC cores overlapped, so nine coordinators and three copies shared one disk. The host took at most 3% of the time.

| cores of the run | copied 10.9 GB in | answers | the latest, after its close |
| --- | --- | --- | --- |
| 14 | 251 s | 1,000 | 175 ms |
| 14 | 251 s | 1,000 | 170 ms |
| 3, as in the run that failed | 231 s | 940 | 348 ms |

So neither the copy, nor a shared disk, nor three cores make an answer late. What is left is the other work on the first machine, as in [K-44](K-44-fault-runs-failed-untraced.md). That is inferred, and was not reproduced.
