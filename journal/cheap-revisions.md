# Revisions that build on the first merge

**Outcome.** A revision for 4 of 4,000 switches takes under a quarter of a merge's processor time, and one for 40 under a third. Its counts are 0.3 or 1 MB, where they were 41. The aim was a tenth of the time, and that was missed.

## The problem

Once revision 0 goes without [slow switches](slow-switches.md), every epoch of a real fleet has a revision. Only the decoded rows were kept for it, so it was a whole second merge.

Figures are for a calm recorded epoch of `kestrel` with 492 queries, and five participants on one thread in one process (`LocalMerge`). They are that thread's processor time, on a machine that other work kept full. Sockets are not in them.

| stage of a revision | before |
| --- | ---: |
| scanners read the candidate buckets, and write their sets | 70% |
| reducers | 13% |
| sketches | 6% |
| declarations | 5% |
| bounds and answers | 5% |
| **all, with every row sorted** | **1,050 ms** |
| sorting the closing rows first, and combining again | 900 to 1,250 ms |
| rendering and compressing the answers | 10 ms, for 159 kB in the log |

We had feared that the log and the streams would dominate, since a revision is a whole answer for every query. Its 9,265 keys are too few for that. Applying them and writing the streams were not timed.

## Options

- **Extend the published answers,** as after a loss of reports. It reads only the late switches, but it widens bounds, and cannot tell whether a pair was counted already. Most distinct counts would be `degraded`.
- **A protocol of differences,** in which only the late switches' homes scan. It needs a fallback for every way in which a kept part can be lacking: a restart, another view, a changed cutoff or level.
- **The same protocol, with caches.** Each step asks whether what it kept still suits, and otherwise works from scratch. A miss then costs time in one partition, and no step depends on another's memory. We built this.

## What each change gained

| | a merge | revision for 40 | for 4 | its counts |
| --- | ---: | ---: | ---: | ---: |
| before, with the closing rows sorted | 1,050 | 1,050 | 1,050 | 41 MB |
| scanners and reducers keep counts; the closing rows are sorted first | 1,550 | 510 | 540 | 0.9; 0.2 MB |
| sketches are kept too, late rows lie apart, and nothing is sorted again | 1,550 to 1,900 | 470 to 520 | 360 to 400 | 1.0; 0.3 MB |

In the last two rows the first merge has its closing rows unsorted, as a real one does. The late frames take another 60 ms or 12 to decode. Every revision equalled a merge from scratch.

- **Counts.** A scanner's counts have each row of some senders in some buckets exactly once. A revision adds the new senders in all those buckets, and the old senders in the new ones. The reducer names the batches that it still holds along with its candidates, and the scanner sends only the others.
- **The layout** is the first merge's, since the revision's request repeats its guesses and weights. That also saves two trips.
- **Late rows lie apart.** At first the revision read all rows that were sorted after the merge, a fifth of them, to find the late ones. A merge now ends a generation of partitions, so later rows go to new ones.
- **A slow switch's frames wait.** Only its seal is late, so most of its rows would have been sorted in among the others. That would also have spoilt the sets that are combined ahead of the close, which a merge can use only if it counts all their senders. This gain was reasoned, and not measured.

The counts are kept on the heap, twice 41 MB over the cluster, and only by a merge that lacked a switch.

## What is left

The reducers now have 45% of a revision: they index all kept sets again, and unite the coupons of each heavy key. Declarations have 14%, since every sender's are added up again.
A tenth would need reducers that keep each heavy key's united coupons, and declarations that are added to the kept sums. Sketches still cross whole, which is 6.4 MB.

A switch that is late for the first time has its early rows among the others'. Its revision reads the candidate buckets of its home again.
