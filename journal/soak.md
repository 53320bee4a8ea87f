# Memory and disk that stay flat

## The problem

In an hour's soak a coordinator's resident memory rose 1.36 times, in one step, and its disk 1.5 times.

## Memory: no leak, but a heap that never gave anything back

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

## Disk: slow sawteeth

Reasoned from the settings and the files, at the soak's rate of about a snapshot in ten minutes:

- A snapshot came every 4,096 entries, and the log was purged in segments of 8 MB.
- Each snapshot flushed one RocksDB file to level 0. Files cannot be dropped from there, and left it only four at a time:
  every 40 minutes, for a retention of two.
- Expiry wrote a range tombstone from the first key on. That made every new file overlap all the others, so that leaving
  level 0 meant rewriting them.

Now snapshots come every 1,024 entries, segments are 2 MB, and a file leaves level 0 at once. There are no tombstones: the ledger
knows its oldest epoch and does not read below it, and a file is unlinked when all of it has expired.

What still grows is the audit log, to its limit of a million entries. And the log then kept its last 2,048 entries whatever their size, which
can be gigabytes when an overloaded fleet publishes very long answers.

## Result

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
