# An open epoch waits on the disk

## The problem

One switch that lags by a minute keeps about 14 epochs open, and a dead one 21 for a while. An epoch of `kestrel` is 0.5 to 1.2 GB, and three times that with its spare copies, so the pools filled with no fault at all. Three things followed.

- A crowded store made no copies and wrote nothing. [A site's cut](runs/real-fleet-traced.md#a-sites-cut) then took the only copies of six epochs with it, and the lagging switch degraded their answers ([V-3003](bugs/V-3003-revisions-degraded-by-dropped-reports.md)).
- An evicted epoch was deleted from the disk too, and had to be [pulled](owed-reports.md) from every switch again. That evicted others ([V-3001](bugs/V-3001-backlog-at-full-size.md)).
- A start read every saved frame into the heap, and then copied it to the pool on the report thread ([V-3004](bugs/V-3004-slow-return-after-a-power-cut.md)).

## A pane, or the frames?

A *pane* would keep only the keys above a floor, which is paid for with the epsilon that the first answer left unused. We measured that on one recorded epoch of `kestrel` with 300 switches and 331 admitted queries, merged by five participants on one thread (`LocalMerge`). The pane's merge was stood in for by the same queries with their thresholds lowered to that floor, which is the highest that could keep a revision `ok`. Times are that thread's processor time, in the last of three rounds, on a busy machine.

| | sums | distinct counts |
| --- | ---: | ---: |
| part of its epsilon that a first answer uses, at the median | 0.83 | 0.95 |
| answers that use over nine tenths | 23 of 279 | 41 of 52 |

| | the first answers | their panes | the frames |
| --- | ---: | ---: | ---: |
| keys | 2,555 | at least 328,615 | |
| merge, ms | 273 | 2,932 | 386 to decode again |
| bytes that the merge sends, or that are kept | 5 MB | 99 MB | 40 MB |

**We had expected the pane to win.** But admission spends nearly all of epsilon, so the floor is a sixth of a sum's allowed error, and a twentieth of a distinct count's. Finding the keys above it cost eleven merges, and sent more bytes than the frames have. Every epoch would pay that, even if its late switch never came. A pane also cannot serve a query that has no epsilon left. So only the disk was built. A pane's own size was not measured, and nor was any of this at 4,000 switches.

## The design

A frame is in memory, on the disk, or both, and in each case it is *held*: its coordinator announces it, and its switch is not asked for it. So merges, `Backfill` and the switches know nothing of the disk.

- **Writing.** `SavedReports` writes a coordinator's own switches first, and spare copies while the files have used under half of their room. They may take six pools, and a quarter of the space that is left.
- **Leaving memory.** Once frames take a quarter of the pool, saved epochs leave it. If the pool is low all the same, unsaved spare copies go next. Only then is anything dropped that a switch must send again.
- **Reading.** The decoder asks for the frames that a merge has been given, and they are read in their order on the disk. A frame that fails its checksum, or does not come in 5 s, is forgotten with its report. The merge then fails, and another holder or the switch stands in.
- **A start** reads only a file of heads, with about 25 bytes for each frame and the seals.

**Revisions of a backlog wait for each other** (`RevisionTiming`). A costly epoch that is past its time for late reports is not merged while a switch that it lacks is known to be sending, until its age has doubled. And an extension without a deadline waits for contributors that are cut off, as it did for those that are sending.

## On real processes

One run of recorded `kestrel` with 300 switches, three coordinators in three sites, a dead switch and a lagging one, through a site's cut of 27 s and a kill of all coordinators. Each pool was 450 MB. All processes shared four cores of a busy machine, so **it says nothing about the deadline,** and the old code was not run beside it.

```sh
highwater lab bench --profile kestrel --switches 300 --seed 25406 --recorded --smooth --coordinators 3 --sites 3 --round-trip-ms 90 --unhealthy --fault cut-then-kill-all --epochs 42 --warm-up 3 --oracle-seconds 0 --coordinator-jvm=-Xmx900m --coordinator-jvm=-Xms500m
```

| | |
| --- | --- |
| answers and revisions that differed from one process's merge | 0 of 56,601 |
| epochs whose last revision lacks a living switch | 0 of 42 |
| `ok`: first answers; last revisions | 87.1%; 100% |
| the cut was in revisions; the kill's epochs were | 27 s after its end; 195 s after all were ready |
| reports in memory, at the peak; a coordinator's disk | 323 MB; 1,012 MB |
| evictions and unreadable frames, at the one coordinator that was read, 150 s after its restart | 0 |
| first answers that lacked healthy switches | 20 of 42, most of them after the restart ([V-3004](bugs/V-3004-slow-return-after-a-power-cut.md)) |

The testers' cases of F-3502, F-3503, F-3504 and R-3104 then ran once each, without their controls. Three passed. **F-3504 failed** while its two cores were shared with the simulation's tests: at 100% load, 35 epochs were still open and none was lost. It passed on four cores of its own. Whether the old code would have finished on those starved cores is not known.

## In the simulation

Seeds 1 to 6 of `UNHEALTHY_FLEET` with ample disks evicted nothing, lost no report and degraded no revision by an extension. Three had answers that a missed hash secret degraded (PF-18). Seed 1 failed the check that memory stays flat: memory and disk together were 46.7 MB in its last 30 s, after 42.5. That was [traced later](pace-of-a-backlog.md#memory-was-not-flat). `lab sim` still gives that scenario small disks, so that it covers the switches' resending.

## What it costs

- The store is seldom crowded now, so beside a lagging switch every epoch is copied and written, where many were neither. What that costs first answers at full size was not measured.
- A backlog's first reports can wait for its last, until their epoch's age has doubled.
- If a contributor and every copy of its report are out of reach, a report that came over 30 s late waits up to two minutes for them. A router's exports are promised a revision in 10 s, so that trades a late revision against a `degraded` one ([M-901](bugs/M-901-slow-switch-waits-for-a-dead-home.md)).

## What was weighed

| option | why not |
| --- | --- |
| Map the files, and let the kernel page them | A page fault could stall the report thread, and a bad sector would end the process. Nothing would check the bytes. |
| Forget an evicted epoch, and announce it again once it has been read back | Each coordinator would read at its own time, and the leader would take the gaps for lost reports. |
| Keep spare copies in memory of their own, to drop them first | Dropping what is unsaved does the same, since a coordinator's own frames are written first. |
| Read a costly epoch back to repair a restarted peer's copies | After a restart of all, every coordinator would read and send everything. Light epochs are still repaired. |

## What is not done

- **Admission reserves no room or rate on the disk.** At full size a coordinator writes its own 100 to 240 MB of each open epoch, and up to twice that in copies, in about half of each epoch's time. A disk that is too slow or too small leaves things as they were: switches send again what the pool drops.
- **So `Backfill`'s evictions stay,** and `RevisionSafeguards`, which still decides when an epoch is worth copying and writing. `aggregation` grew.
