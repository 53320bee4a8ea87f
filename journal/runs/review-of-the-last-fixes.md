# A review of the last fixes, and of what the journal admits

It covers L-17, the rest of L-13, I-8 under `trust_silence`, and the last changes to pacing and to the checkers. It was done by reading and with single tests, on 2 cores of a busy machine, and with no lab.

## What broke

- **[L-17](../bugs/L-17-passing-error-deletes-the-open-segment.md) still lost acknowledged writes,** on real processes. The time between the inspection and Ratis's start lasts as long as a coordinator waits for the others, and a file whose size could not be read by then was deleted.
  The files are now checked again just before the start, which leaves a moment.
- **[I-8](../bugs/I-8-router-clock-behind.md) survives under `trust_silence`** with a clock that is 1.9 s behind. It is open.

## What was admitted, but not listed as open

Each now has a marked test, which was also run without its mark to see why it fails.

| bug | what remains | the promise that it breaks |
| --- | --- | --- |
| [I-3](../bugs/I-3-stalled-writer-read-as-idle.md) | a stalled writer under `trust_silence` | no input gives a wrong `ok` |
| [I-5](../bugs/I-5-silent-line-card.md) | a line card that was silent before the switch started | the same |
| [I-7](../bugs/I-7-exporter-stalls.md) | a pause of 2 s at 15 samples a second | the same; the test shows the count, and not an answer's bound |
| [I-9](../bugs/I-9-unreadable-frames-in-a-pipe.md) | a gap in the sequence numbers of IPFIX in a pipe | the same |
| [I-16](../bugs/I-16-stragglers-at-a-close.md) | a packet after a pipe's seal | the same; only traces are excused |
| [S-11](../bugs/S-11-steadily-wrong-clock.md) | a live switch whose clock is 250 to 500 ms off | no input gives a wrong `ok` |
| [L-13](../bugs/L-13-wrong-clock-sets-time-ahead.md) | forming on a fast clock | a query begins within 10 s; no data is lost |
| [R-1](../bugs/R-1-stale-coordinator-gives-wrong-labels.md) | changes of the fleet on both sides of a close | `missing` is every other enrolled device |

These were judged by reading, and left as they are:

- **Q-1.** A request without a stamp, whose close is held back too, can undo a later change. Its outcome was unknown to its client, and the coordinator cannot tell it from a new request.
- **L-3.** A start that is forced by mistake, or the disk of a trial restore, replaces the cluster's history. Both take an operator's act.
- **I-4.** A `sampling_rate` that is promised falsely, or a rate that changes and changes back between two options, leaves no trace, like the cases of K-2.

## What held

- Every use of a command's timestamp was read for the commands that may have none. Tokens are revoked by the state's time, and one with an expiry is refused before the log.
- `CommandSubmitterTest` is new, and one of its cases fails if the submitter asks twice whether the time is known. A real coordinator never ceases to know it, so that was no bug in use.
- Pacing, the turns of the last resort and the links' budget were only read. Nothing was found that could lose data or make an answer wrong.

## Changed tests

| test | verdict |
| --- | --- |
| `lab check` asks for all healthy switches; `OnTime` has lost an excuse | stricter |
| `SimulationTest` on full links | as strict: it tolerates only two invariants that did not run before, and adds `LateNotLost` |
| `LateNotLost` excuses padding switches as busy | eased for those switches, and listed under K-17 |
| `KnownGapsTest` | the floor rose from 50 to 70%. Marked cases that run many seeds fail at the first bad one, so they do not show that another seed has got worse |
| `StillFleet`, and the new argument of `Alerter.start` | as strict |
| `CombinedFaultsIT.openSegmentsThatCannotBeOpenedForAWhileAreKept` | the same assertions. The new check now stops it before Ratis does, so no test shows any more that Ratis is told to throw |

## Three later changes

Another reader judged these, by reading and with a few simulations on one core. No real process was run.

- **[R-12](../bugs/R-12-last-resort-just-after-an-outage.md) has one flaw at `8f50f5c1`.** It notes the moment of a return in the cluster's time, which just after a start can still be the coordinator's own clock.
  One of three was restarted with its clock an hour ahead, and the clock was put right 5 s later. In slow merges afterwards it proposed no answer, against 12 before the change. The other two still kept the deadline.
  Noting the moment by the monotonic clock gave 12 again, and R-12's test still passed.
  The last resort worked, and the deadline held, in the later epochs after a restart of all, after a pause of all for 8 s, and with two of five lost.
  By reading, a cluster's first epochs and congestion lose it only where the log was not current at the close, nor for over 4 s before it.
  R-12's test fails without the fix. It does not ask that the last resort returns after the outage.
- **L-17's check before Ratis starts held,** by reading. An absent or empty directory passes, the bytes are not parsed, and a damaged log is set aside before it. The inspection already reads the same files, and a failed start is tried again.
- **The old check of `softflowd-control` was wrong, and `heard_from` is as strict as it can be.** The first export comes 5 s or more into the run, and a stream counts from its first whole epoch, so the epoch of seconds 5 to 10 cannot have the switch.
  The saved outputs show that epoch alone `missing`, at `71beb445` too. Only it is excused, only in that scenario, and a wrong total in it would still fail.
