# The spool under faults

A model that had not written the code tested [the spool](../spool.md) at `c734013d`. The machine's 32 cores had a load of 50 to 100, so no figure here measures speed.

## On real processes

Three coordinators and three switches were started by `lab up --isolate --traces`. A script wrote the traces, and held every revision to its own count of the total and of one planted key. No revision was wrong in either, and no process ended.
The four queries were admitted before the traffic began, so that their reports could fill an uplink. Some distinct counts were `degraded` in heavy epochs. Their reasons were not read.

| fault | the busy switch's records a second | result |
| --- | ---: | --- |
| a process of two switches is cut off for 25 s | 7,000 | No epoch was lost |
| two of three coordinators are paused for 65 s | 7,000 | No epoch was lost. The spool held at least 3.4 MB, and every switch was in revision 0 |
| the busy switch is cut off for 25 s | 17,500 | No epoch was lost. The last revision came 34 s after its close |
| a cut of 18 s, with its state directory frozen | 17,500 | **One epoch lacks it for good** |
| a cut of 15 s, with that directory immutable | 17,500 | **One epoch lacks it for good.** The log says why |
| a cut of 18 s, with that disk full | 17,500 | **Two epochs lack it for good.** The log does not warn again |

In the last four, a capture on the switch's interface saw at most 236,068 bytes in any sliding second.
The four lost epochs name the switch as `missing`, and `epochs_dropped_from_send_buffer` counts four. The docs state that limit: a switch that can neither send nor write has only its 2.5 MB. A bad disk without a cut lost nothing.

`lab chaos --isolate --seed 11 --kinds full-disk --faults 1 --workload demo,switches=4,load=0.25 --queries 30` passed, and no coordinator ended.
An attempt to fill all three coordinators' disks at once did not take effect, so that case is untested.

## By reading

The tasks that save reports and statistics catch their I/O errors, and so do the log's step, dials and look-ups of names. No ordinary event was found that [ends a coordinator](../failed-threads.md).
An exception in the handling of a peer's message does end one, by design. No odd message was sent to try that.

## In the simulation

| find | cause | outcome |
| --- | --- | --- |
| Seed 7 of `FULL_LINKS` lost two epochs of 18 switches | The padding switches did not wait for the spool, as real ones do | Fixed |
| Seed 16 has a revision after 13.9 s | [K-17](../bugs/K-17-eased-tests.md) | Open, and marked |
| `LostReportsTest` had one revision where it expected two, in seeds 1 and 4 | After a power cut the coordinators wait for most switches, and too few were awake | Those seeds now kill the coordinators, and still erase their reports |
| A run's end gave more time to any switch that an answer lacked | Any late frame extended the run | Only a long backlog now does |
