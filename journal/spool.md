# A spool on disk behind the send buffer

## The problem

A switch at a full uplink filled its 2.5 MB in ten seconds without a coordinator, and then dropped its oldest epochs ([K-55](bugs/K-55-send-buffer-overflows.md)).
The promise covers reports that are 30 s late. Four designs within that memory had been built, and each either lost epochs or broke another promise.
The bug's file concluded that no fix was possible. That was wrong: the 2.5 MB limit memory, and nothing forbade the disk.

## The design

`SendBuffer` still decides what is sent next. `FrameStore` holds each frame's bytes, in memory or in the `Spool`.

- Above half of the memory, about 1 MB, the oldest frames are written, 250 kB at a time. They are read back 125 kB ahead of the sender.
- Each switch has at most one write and one read under way, on one thread that a process's switches share. The thread and the file exist only while they are needed.
- The file is unlinked when it is opened, and is never synced. Its pages are given out lowest first, and it is truncated as they come back. Each frame's checksum stays in memory.
- If the disk fails, whole epochs are dropped: first those that the coordinators have, and then the oldest that is still in memory.

## What was weighed

Only the last row was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| a larger buffer in memory | It passed the test at 900 MB, but breaks the switch's memory budget |
| a named file for each epoch | A crash leaves files behind. Two processes under one id would read each other's frames, or delete them at a start |
| a spool that survives a restart | Its frames belong to an incarnation that has ended, so the new process would have to speak for two. The newest megabyte would be lost anyway, and no promise covers a killed switch. [Copies beside the spool](bugs/K-3001-a-restart-loses-undelivered-reports.md) later did it |
| a ring in one file | While any switch is absent, a busy one always holds eight epochs. The file would grow to 900 MB to hold 10 |
| spill only when the memory is full | The frames that are made during the write would have no room |
| never spool an epoch that the coordinators hold whole | It saves writes, but gives up the last copy that [K-11](bugs/K-11-late-reports-miss-their-revision.md) can fall back on |
| one unnamed file of pages | chosen |

## Measurements

In the simulation's `FULL_UPLINKS`, with three coordinators and a disk that takes 10 ms a request. Traffic is beyond the envelopes in four epochs of six, and the backlog gets only what the open epoch leaves.
Times run from the end of the fault until an epoch's answer has every switch.

| fault | epochs lost | the first revision | the last |
| --- | ---: | ---: | ---: |
| one switch is cut off for 25 s, without the spool | 3 | | |
| the same, with it | 0 | 16 s | 51 s |
| it is cut off for 60 s | 3 of 12 | 11 s | 106 s |
| it is cut off for 300 s | 52 of 60 | 14 s | 103 s |
| all coordinators are down for 25 s | 0 | 19 s | 63 s |
| for 60 s | 0 | 15 s | 153 s |
| for 300 s, with the spool alone | 12 of 60 | 16 s | 588 s |
| the same, once a moving backlog is awaited | 0 | 15 s | 736 s |

**A long cut still loses epochs.** The switch has them, but the cluster finishes an epoch after 40 s unless it knows that a report waits, and a switch that is cut off looks like a dead one.
That is the same when every switch is cut off at once while the coordinators keep their majority: the counts were the same. Waiting longer for every dead switch would hold the whole fleet's reports in memory for as long.
Extending a finished epoch's answer from the spool alone was considered too, and not built. Switches, alerts and kept series all take a finished epoch for final, and a point of a series must never change.

On real processes, three coordinators and two switches of `wide` shared four busy cores. `lab cut` dropped a busy switch's packets for about 25 s. No epoch was lost in any of the queries that were read, which were every fourth.

| traffic | reports an epoch | peak of the uplink | the five revisions, after the cut's end |
| --- | ---: | ---: | --- |
| `storm-up` | 350 to 390 kB | 1.87 Mbps | 2.7 to 13.5 s |
| `storm-tenfold`, which ended with the cut | 909 kB | 1.87 Mbps | 7.2 to 22 s |

The spool was empty again within 30 s. The program from before the spool was not run on that load.

## What the spool uncovered

- **Ten minutes were too few.** A backlog leaves at about one epoch in 12 s, so that of five minutes outlasted the longest claim. Raising that limit to an hour would have let a dead aggregator hold up every epoch for an hour.
  `UnfinishedEpochs` now allows the hour only while the oldest claim has ended by itself in the last two minutes. A claim that was given up does not count, or giving up would feed itself.
- **The simulation ended too soon.** Without the checkers' excuse, seed 164 of the first 300 failed. Its trace showed the switch still sending that epoch when the run ended.
  A run now goes on while an answer lacks a switch and a new late frame has come in the last 30 s. With 10 s, seed 253 of `FULL_UPLINKS` ended during a storm. With that, `OutagesOnFullUplinksTest` no longer allows a lost report either.
  A second reader found that too generous: any late frame gave any lacking switch more time. A run now goes on only for a busy switch that the old checker excused, or after an outage on full uplinks. All others are owed after 19 s, as before.
- **A switch that catches up can outrun its disk.** So an epoch that closed over a second ago waits for the write under way, for at most a second.
  The simulation's padding switches lacked that wait at first. After a pause of 25 s they made 2.5 MB in 50 ms, and 18 of them lost two epochs in seed 7 of `FULL_LINKS`. `Uplink.waitsForSpool` now serves both kinds of switch.
- **A listener still has to wait for the uplink** ([I-118](bugs/I-118-bunched-epochs.md)). That wait was deleted at first, and `LateExportsTest` then lacked the eighth of a minute's epochs after 70 s, probably because the backlog waited behind every newer epoch. It is back, and goes by the backlog's size.

## Cost

The product and the lab gained 687 lines and lost 209. The frames in memory have 2.07 MB, where they had 2.2, since those that are read back need room too.

While any switch is absent, every epoch stays open for 40 s, so a switch that reports over about 115 kB an epoch writes all its reports. At a full uplink that is up to 21 GB a day.
The coordinators keep every epoch that a backlog holds open. If their memory runs out, the late switch only extends the answer. No large fleet was run with a long backlog.
