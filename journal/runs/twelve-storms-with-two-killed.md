# Twelve recorded storms with two coordinators killed

**Outcome.** Five of twelve runs passed. Two failures at `90050e752` looked like a regression from `db8668132`, but that commit then failed twice and a later one passed twice. One cause of missing switches was narrowed.
**That did not make the storm pass,** and [K-3030](../bugs/K-3030-two-deaths-in-a-storm.md) stays open. No run had a wrong or missing answer, and none collapsed.

## The runs

`lab bench storm-up --profile kestrel --seed 811203 --recorded --coordinators 5 --dead 3999 --fault kill-two --oracle-seconds 0 --warm-up 4`, in one site, on otherwise idle VMs of 32 cores. `db8668132` admits 497 queries, and the others 495.
The leader and one more die 50 ms before the ninth of 17 closes, and restart 6 s later. Each pair is the slowest read in ms, and the switches of 3,999. Runs 5 to 8 alternated on one VM. Runs 9 to 12 shared another, and logged more.

| run | code | verdict | the kill's epoch | the worst other epochs | CPU-seconds that the host withheld |
| ---: | --- | --- | --- | --- | ---: |
| 1, 2 | `db8668132` | both passed | at most 2,616 and 2,121; 99.9% | | |
| 3 | `90050e752` | failed | **3,229; 3,886** | 1,880; 3,995 | few |
| 4 | `90050e752` | failed | 2,524; **2,424** | the next: 2,944; **3,962** | few |
| 5 | `db8668132` | failed | 2,567; **3,332** | 2,043; 3,999 | 642, with the recording |
| 6 | `7884f5657` | passed | 2,541; 3,999 | 2,603; 3,995 | 3 |
| 7 | `db8668132` | failed | 2,075; 3,999 | the last two: **3,466**; 3,995 and **4,568; 3,243** | 1 |
| 8 | `7884f5657` | passed | 2,691; 3,999 | 1,535; 3,996 | 6 |
| 9 | `06925caba` and the change below | failed | 2,777; **3,986** | 2,751; 3,996 | 690, with the recording |
| 10 | the same | failed | 2,865; 3,999 | the last two: **4,808; 3,987** and **3,303**; 3,999 | 65 |
| 11 | the same | failed | **4,320; 3,846** | the next: **4,264; 3,994** | 84 |
| 12 | the same | passed | 2,298; 3,999 | 2,025; 3,995 | 49 |

Run 4 also counted 356 of the recording's 1,980 answers exactly. All 15,054 and 13,365 answers and revisions of runs 3 and 4 equalled a merge of their contributors' reports in one process.

## The kill's epoch

We suspected the log's new transport. But in runs 5 to 8 the view had lost both victims by 234 ms after the close, and the log had a leader by 258 and 320 before it, and by 423 and 483 with it. Nothing was proposed until long after that.

The victims' switches arrive late. This many were whole at about these times after the close:

| run | 700 | 1,000 | 1,200 | 1,400 | in the provisional merge, at about 1,480 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 9 | 2,429 | 3,500 | 3,930 | 3,986 | 3,986 |
| 10 | 2,468 | 3,479 | 3,880 | 3,974 | 3,983 |
| 11 | 2,422 | 2,820 | 3,266 | 3,677 | 3,767 |
| 12 | 2,492 | 3,609 | 3,975 | all | none was needed |

The provisional merge began at the fallback, 1,180 ms, in the middle of that: in run 5 with 3,332 switches. It gives way only if *every* switch comes before the cutoff. Otherwise it is published at the last merge, and the fuller merge beside it is too slow.
The cutoff allows for a failover, and the fallback did not. **After a loss at a close it is now later by the time of a suspicion,** 280 ms here.

That costs a provisional answer the same 280 ms of its margin. In run 11 the merge took 2.8 s, so it would have been late from either start (reasoned). The change was not alternated with its parent, and its host was busier, so these runs do not show that storms pass more often with it.
We did not make it wait until the cutoff, since a storm's merge among three survivors takes 0.8 to 1.3 s at best.

## Seven or eight epochs after the kill

One of these was the slowest of all in runs 6, 7 and 10, so that is older than these commits. Only run 10 was traced. The restarted coordinators were aggregators again, and a revision begun in mid-epoch took 4.2 s, through the next close.
At 803 ms the leader found that it held up the log, and handed over. The log had no majority until 3,417 ms. Why the revision and the leader were so slow was not found.
