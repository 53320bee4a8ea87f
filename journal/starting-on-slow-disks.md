# Starting a cluster on slow disks

**Outcome.** Five voters whose disks sync in 500 ms now recover from a power cut with one roll call and one term. On 1.5 cores that takes 40 to 46 s, where it took 46 to 52 s and four or five terms.
**Nearly half of what remains is five cold JVMs, so on one core the test's 60 s are not enough.**

## The problem

`CombinedFaultsIT.fiveDisksThatTakeHalfASecondToSyncStillElectALeader` failed in several CI runs, where it has two cores. [Earlier work](log-elections.md#two-slow-disk-tests-that-ran-out-of-time) tuned the backoff.
This time we merged the five logs of a passing run into one timeline. It took 49 s from the power cut:

| seconds | what | why so long |
| --- | --- | --- |
| 0 to 18 | JVMs start | 59% of the main thread went on two TLS contexts |
| 18 to 36 | the roll call | nodes were admitted in three waves, at 27, 31 and 36 s |
| 36 to 43 | four terms | three ended after 240 ms, before any vote could be synced |
| 43 to 49 | the first commit | barriers were given up after 3 s, and proposed again |

## Causes

1. **A node answered no poll while its Raft server started,** which takes five syncs. After a power cut a roll call needs every disk's answer, so each wave of admissions shut out the rest for 4 to 5 s.
   It now answers with what its disk held. That stays true, since the server can neither call nor be called before the supervisor has published it.
2. **The backoff did not reach a node's first election.** Until a node has won, been rejected or heard a leader, Ratis 3.3.0 uses separate, fixed timeouts. So a candidate whose rounds only timed out never got a longer one.
3. **The backoff learnt by failing three times.** A start has just written its term, so it knows its disk. Timeouts are now longer by twice that write, at most 4 s, until a leader has lasted 7.5 s. On a fast disk that is milliseconds.
4. **A poll waited 400 ms for an answer that takes two syncs.** In a roll call it now waits 3 s. The price: beside a peer whose disk has stalled while its links are up, each of a start's three polls can take that long.
5. **A barrier that was about to commit was given up.** It now has 15 s. A change of leader already sends it again.
6. **Netty loaded all of Bouncy Castle to read one EC key,** and stretched an empty password for a key store in memory. Those were 23% and 10% of the main thread's samples.

## Measured

Seconds from the power cut until all five are in touch. The machine was a 32-core AMD EPYC VM with a load average of 55 to 165. "1.5 cores" means two runs at once on three.

| | cores | seconds | terms | waves |
| --- | ---: | --- | --- | --- |
| before | 2 | 49, 40 | 4, 3 | 3, 2 |
| all but cause 2 | 2 | 33, 34, 38 | 1, 1, 2 | 1 each |
| before | 1.5 | 46, 52 | 4, 5 | 1, 2 |
| **all** | 1.5 | 41, 40, 40, 45, 46, 40 | 1 each | 1 each |
| all but cause 2, and an earlier form of 4 | 1 | **failed** three times of three | | 1 each |

On one core the JVMs alone took 34 to 37 s. The old code never failed here, so that these are the causes of CI's failures is inferred: five waves and five terms would take it past 60 s.
By the timelines, a wave costs 4.5 s and a lost term 1.7 s. The changes were not timed one by one.
In a whole CI run the test, with its set-up, then took 55 s, where it had taken 72 and 75. Its sibling with three disks took 29 s, against 41 and 44.

## Wrong guesses

- That the test mostly sleeps. It keeps 1.8 of its 2 cores busy.
- That `strace` slows the start much. It adds about a fifth to a JVM's processor time.
- That cause 3 explained the short rounds. One run still had a round of 229 ms, and that led to cause 2.
- That a poll's timeout could follow the measured write too. The first polls come before any write.
