# The replicated state: time, repeats, retention and lost histories

**Outcome.** Commands are applied once by a random request id, a bad clock can shift a first epoch by at most 2 s, and a restore or forced start begins a new history so that no id or stream position is used twice.
Memory and disk stay flat over a soak, since the heap is collected every 30 s and answers expire a whole file at a time.

The parts:

1. [The state machine: time, repeats and lost histories](#the-state-machine-time-repeats-and-lost-histories)
2. [Memory and disk that stay flat](#memory-and-disk-that-stay-flat)

## The state machine: time, repeats and lost histories

The log promises order and little else. A command may arrive twice or late, with a stamp from a bad clock, and an operator
may found a new history on an old state. These choices were reasoned, and are held by `LedgerTest`, `ReplicasAgreeTest` and
`StoreTest`. Only what is given with a figure was measured.

### Repeats

The plan was to make each kind of command idempotent. That is not enough: "enrol 16" is idempotent, yet a late copy undoes the
"retire 16" that followed it. And a copy of a refused submission can succeed after its client was told no. So each request
has a random id, and the state machine remembers the last 20,000 outcomes, refusals included. Answers need none of this, since the
first one wins.

### Time

The plan was a state machine time that never goes back, with first epochs taken from it. But then one stamp from a clock 10 s fast
puts every first epoch too far away for the next 10 s, and one from a clock a year fast does so for a year, and expires
every answer too. Now:

- A first epoch comes from its command's own stamp. The state machine's time may correct that by at most 2 s, and the newest
  published epoch is a floor.
- One tick drops at most four epochs, and settles at most four beyond those published.
- The retention travels in the tick, so replicas agree even if their configuration files do not.

One case remains. A submission that reaches the leader's log just as the majority is lost may commit much later, with a
first epoch that has passed. Its client got a 503. Switches did not have the query in those epochs, so their answers cannot
have contributors.

### Retention

Counting from an epoch's close would delete answers as they are published, after an outage longer than the retention. So
an epoch is kept for the retention after its last answer, and nothing is settled or dropped past an epoch that some query
still lacks. The price is that an epoch which nobody publishes would hold everything behind it;
`highwater_unpublished_epochs` shows that.

Answers are keyed by epoch first, so expiry was one range delete ([it is now none](#memory-and-disk-that-stay-flat)), and whole files can be unlinked at once. After 400 MB were
written with 41 MB to keep, the files took 39 MB.

RocksDB has no write-ahead log here, since the replicated log is one. When the disk is full, applying waits and the
coordinator says that it is not ready. On a full 256 MB file system, writes went on by themselves once there was room, and
no row was missing.

### Lost histories

A restore was designed to give the plan a new base version and to skip query ids. Reading the log's recovery code showed
that a forced start loses history in the same way, but told the state machine nothing. The next query would have reused the number
of a lost one that switches still held, and a client would have resumed its stream at a position that now meant another
answer. The log now calls `beginHistory`, which does what a restore does to versions and ids, and moves stream positions
past any that the lost history can have reached, so that such a client gets a 410.

The two differ in one respect. A restore starts queries afresh and never answers an earlier epoch. A forced start leaves no
gap, so it may answer again, and differently, an epoch whose answer only the lost disks held.

Backups leave out answers. An hour of them can be gigabytes, which cannot go through the log as one command, and they would
be past retention by the time most backups are used.

## Memory and disk that stay flat

### The problem

In an hour's soak a coordinator's resident memory rose 1.36 times, in one step, and its disk 1.5 times.

### Memory: no leak, but a heap that never gave anything back

`lab bench soak --switches 100 --queries 150 --switches-per-process 100`, with native memory tracking and the
collector's log, on 4 cores of a shared 32-core AMD EPYC VM. After a quarter of an hour:

| | |
| --- | ---: |
| live objects | under 80 MB |
| heap committed | 3,808 MB |
| all else that the JVM had committed | 392 MB |
| resident, at three coordinators with the same work | 1.8, 1.8 and 3.4 GB |

G1 grows its heap whenever collecting takes a little time, as it does at the start. It shrinks it only after a concurrent
cycle, and starts one only when old garbage fills nearly half the heap. So pages became resident bit by bit as garbage
was promoted, and in a step when the young generation was suddenly made larger: at the third coordinator it went from 160 MB to
2.2 GB between two collections.

Options, of which only the last was run:

- A fixed heap, touched in advance. It is flat by construction, takes half the machine, and would hide a leak from the soak.
- `G1PeriodicGCInterval`. It fires only when there has been no collection of any kind, which is never.
- **A concurrent cycle every 30 s, in mid-epoch** (`HeapSweeper`). After each, one coordinator's heap was between 750 and 1,120 MB, and live
  objects were 80 MB after 40 minutes. It costs two pauses, of 13 to 56 ms each on those crowded cores, at a time when no
  answer is due. The heap never shrinks below `-Xms`.

### Disk: slow sawteeth

Reasoned from the settings and the files, at the soak's rate of about a snapshot in ten minutes:

- A snapshot came every 4,096 entries, and the log was purged in segments of 8 MB.
- Each snapshot flushed one RocksDB file to level 0. Files cannot be dropped from there, and left it only four at a time:
  every 40 minutes, for a retention of two.
- Expiry wrote a range tombstone from the first key on. That made every new file overlap all the others, so that leaving
  level 0 meant rewriting them.

Now snapshots come every 1,024 entries, segments are 2 MB, and a file leaves level 0 at once. There are no tombstones: the state machine
knows its oldest epoch and does not read below it, and a file is unlinked when all of it has expired.

What still grows is the audit log, to its limit of a million entries. And the log then kept its last 2,048 entries whatever their size, which
can be gigabytes when an overloaded fleet publishes very long answers.

### Result

The same command with `--epochs 600`, at `ff0b782`. Our other experiments overloaded its four cores for much of the time.

| medians | second quarter | last quarter |
| --- | ---: | ---: |
| a coordinator's resident memory | 1,430 MB | 1,402 MB |
| its disk | 11 MB | 11 MB |
| wait | 191 ms | 260 ms |

No answer was wrong or missing, of 78,229. The run as a whole still **failed**: the wait was not flat, the slowest answer took 6.3 s, some
switches were late, and 394 of 3,184 queries were refused. Two streams also ended with a 410, for a query that was cancelled and past retention.
By the code, those are idle streams of the benchmark that reconnected with nothing left to follow. The check was left as it is.

A second run of 330 epochs, at `5d9cebe`, on the same crowded cores, passed all four checks of flatness: memory 1,147 and 1,134 MB, disk 12 and
13 MB, wait 227 and 125 ms. No answer was wrong, missing or later than 3 s, and no request failed. It too failed as a whole: 128 of 1,829 queries
were refused, 99.675% of answers were `ok`, and 98% of switches contributed.
