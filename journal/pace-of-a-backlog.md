# What paces a backlog

## The problem

[With 4,000 real switches](runs/real-fleet-on-one-schedule.md#reports-and-revisions), the revisions of a cut of 27 s took 450 s ([V-3001](bugs/V-3001-backlog-at-full-size.md)). We had blamed `Backfill`'s pulls and the busiest uplinks. The coordinators' logs and profiles of that run show that those came second.

| seen in that run | figure |
| --- | --- |
| a first merge, from its release | 0.3 to 0.6 s |
| a revision of an epoch that was over a minute old | 1.2 s once in the calm, and mostly 2 to 3.3 s |
| of that, decoding at a home of 700 switches; at the home of 1,299, whose cores were 90% busy | 0.3 to 0.6 s; 0.6 to 2.2 s |
| of that, the steps after decoding, which mostly wait for messages | 0.6 to 1.3 s |
| large revisions between two closes | one, and at times two |
| revisions of the epoch in which the site returned | 8, most of them for 30 to 60 more switches |
| room for report files, of 8.3 GB free | 1.7 GB, used up after a minute |

**The lagging switch needs one revision in each epoch, and about one fitted.** So every fault added to the backlog, and nothing took from it. The backlog then outgrew the disk and the pool, and only then did epochs have to be pulled through the busiest uplinks.

We had also guessed that reading the frames back was slow. The reading thread is not among the busy ones in any of the three revisions that we profiled.

## What changed

- **An old epoch's decoding is shared evenly** among the holders of its copies (`ReportLocations.assignEvenly`). A first merge gives each switch to its home, which has its rows. A minute later nobody has. In that run the largest share would have been 800 switches and not 1,299, wherever copies had been made.
- **Two large revisions may run at once,** so that one decodes while the other's messages travel. The second is begun only if the last one's measured time would end it before the close. In a storm or on starved cores there is still one.
- **A prompt switch's report has no deadline after 40 s,** even where routers' exports give the epoch 100 s. So its revision waits for the others that are being sent, as those of older epochs did.
- **The files may take as much as they leave free,** which is half of the room where it was a fifth.
- **Beyond half of the pool, only the oldest merge of the past is decoded** ([F-3501](bugs/F-3501-resends-fill-the-pool.md)).

In the simulation, with five coordinators in three sites and revisions of about a second, a backlog's epochs were revised at 3 an epoch before, and at 4 to 6 now. That has unlimited processors, so it shows only the overlap. **None of this has run at full size.**

## What was weighed, by reasoning

| option | why not |
| --- | --- |
| Extend the answers first, and merge only those that would be `degraded` | Most distinct counts would be, and their pairs are most of the decoding. |
| Keep every open epoch's rows | They take several times the frames' memory, for 14 epochs. |
| Always run three | In a storm they would run through the close. |

## Memory was not flat

Seed 1 of the unhealthy fleet with ample disks had [failed that check](open-epochs-on-disk.md#in-the-simulation). It was no leak, but a saw of 45 s between 37 and 47 MB, which two spans of 30 s can take for growth. Rows that are kept for a revision pin their frames. At half of the pool the decoder let go of rows until it was below half, but the frames left only at the next tick, so it let go of them all.
Each epoch's saved frames now leave with its rows. That seed stays between 44 and 46 MB, and more rows are kept. `UnhealthyFleetTest.withAmpleDisksNoReportIsDroppedThroughASitesCutAndAKillOfAllCoordinators` fails without it.
