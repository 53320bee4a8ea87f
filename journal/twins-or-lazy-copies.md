# Hot twins, or lazy copies

## The problem

With two of five coordinators killed just before a storm's close, the answers took 1.24 s on a smooth fleet and 2.6 s on a rough one. The target is 1 s.
The steps are in series: the loss is noticed, the switches send their frames again, and the survivors decode and merge.
A *hot twin* should take out the middle ones. It is a switch's first standby, which is sent every frame at once, and keeps it decoded and sorted.

There was a second problem. An answer that lacked any switch had all reports [copied](lazy-spare-copies.md) to both standbys and written to the disk.
Since first answers no longer wait for [slow switches](slow-switches.md), that would be nearly every answer. In an overload it was work that made the next epoch late too.

## The comparison

Commit `63984fcf` has three designs, chosen by `-Dhighwater.twin`. In all three, the second standby gets lazy copies. The twin's rows lie among its own, and a merge counts only the switches of its share.

Each ran `lab bench storm-up --profile kestrel,switches=1000 --recorded --smooth --fault kill-two` once, with 408 queries and seed 1, on 24 cores of a shared 32-core machine.
Other work had a lower priority, but the load was 60 to 165, and 1.7% was stolen. The code was that of before the standing merge. Times are from the close, and the kill is 50 ms before it.

| | lazy copies | twin with raw frames | twin with decoded rows |
| --- | ---: | ---: | ---: |
| copied in a calm epoch of 129 MB | 129 MB | 192 MB | 191 MB |
| copied in the storm's epochs of 236 MB | 326 MB | 392 MB | 392 MB |
| CPU of the last three calm epochs, median | 23.6 s | not read | 30.4 s |
| CPU of the storm's three epochs before the kill, median | 27.1 s | not read | 30.4 s |
| longest wait in those three | 802 ms | not read | 947 ms |
| the view lacks both | 230 ms | 239 ms | 242 ms |
| their sockets close | 303 to 458 ms | 530 to 605 ms | 499 to 643 ms |
| every switch is whole | 796 ms | 992 ms | 841 ms |
| most that waited to be decoded at a survivor | 8 MB | 4 MB | under 1 MB |
| the merge took | 664 ms | 813 ms | 1,161 ms |
| the last answer was read | **1,457 ms** | after 1,776 ms | **1,999 ms** |

The first and the last run had every switch, and no answer was wrong or missing. The middle one ran out of its time after the kill, so only its logs were read, and its answers were not checked.

**Lazy copies stay.** One run each on a busy machine cannot show that a twin is slower, but it shows why it gains nothing:

- **Decoding was never the wait.** We had guessed that it was. Even with lazy copies, the survivors' queues were empty when the last switch became whole.
- **A twin spares few resends.** Nothing that a switch sends after the kill reaches the twin, and that includes its seal. A busy switch is copied whole already. So every switch of a dead home must still move and send, in all three designs.
- **Its cost is paid in every epoch:** half as many bytes again, and 3 to 7 CPU-seconds with 1,000 switches.

A twin with rows of its own would merge faster than this one, which scans the rows of switches that it does not count. At best it would save part of the 220 ms by which the kill's merge exceeded the storm's others. That was not built.
Neither 4,000 switches nor three sites were compared: all three runs with 4,000, none with a twin, were starved by other work. A twin in the home's site is lost with that site in any case.

## What would shorten a failure

The 1 s was not reached. Of the 1,457 ms, 230 pass before the loss is known, 570 while switches move and send, and 660 in a merge on three fifths of the cores.

**A killed process closes its sockets only after the kernel has freed its memory.** So they close later than the silence of 280 ms is noticed. A small program with 50 threads measured that, three times each:

| its memory | from `SIGKILL` to the end of its connection |
| --- | ---: |
| none | 3 to 9 ms |
| 1 GB | 157 to 189 ms |
| 6 GB | 734 to 866 ms |
| 6 GB, with the socket in a thread that has its own table of descriptors (`unshare(CLONE_FILES)`) | 0 to 8 ms |

Such a connection to each peer would save about 250 ms when a process is killed, and nothing when a machine or a site is lost. It was not built.
A JVM's thread must then never load a class or write a log, and an open TLS connection would have to be handed to it.

**A switch cannot get back the uplink that it spent on a dead home.** Those bytes did leave it. They are at most 64 kB, or 260 ms, which is about the time to notice the loss. So a smaller window would gain only together with a faster detection.

## Copying only for an epoch that must wait

`RevisionSafeguards` replaces four methods of `ReportNode`. They asked whether a merge had begun without some switch. It asks how soon the lacking switches will report, and [the protocol](../docs/protocol.md#failover) has its table.

| option | result |
| --- | --- |
| Always send the first standby everything | That is the raw twin: 63 MB more in each calm epoch, and the writes would remain. |
| Copy nothing until a revision is late | Not built. A switch that has just died looks like one that is about to report, and [K-202](bugs/K-202-switch-and-home-die-before-the-copy.md) would return. |
| Wait only for switches that are heard: 1 s, or 3 s for a slow one | Kept. In a simulated fleet of 3,000, an epoch with a switch that is 1.5 s late has no byte copied and no write. |
| Also copy nothing for a switch that has been out of service for 45 s | Not built, since its return would then be worse off than it is. Such a fleet still has every epoch copied as it comes, and none written. |
| Drop the precaution of copying an epoch that is unanswered after 1 s | Not built. Our first test expected no copy there, wrongly: after a later failure the light switches would miss the cutoff. In the table's runs it began in the middle of the kill's merge. |

The gain was not measured on real processes. By the first table, the copies that it avoids are as many bytes as the reports.

## Cost

- A light switch may die together with its home after a first answer and before a slow switch's revision. The slow switch then extends that answer, which is true but may be `degraded`. At first it also came 30 s late while the home was away, which [broke a promise](bugs/M-901-slow-switch-waits-for-a-dead-home.md).
- The same holds for an epoch of 4 MB or more for as long as the coordinators are short of processors. If over 0.1% of the switches are late, that revision does wait 30 s.
- The product has about 130 more lines. `CopyQueue`, `CopyRate`, the wait for copies and the extended cutoff all stay.

`PartialAnswersTest` has a slow switch, one that stays away, and a shortage.
