# Mergers keep frames, and the second one waits

## The problem

A switch contributes wholly or not at all, and a union cannot be subtracted. So a merger must be able to leave
out a switch that died in mid-epoch, and to add one that comes 30 s late, without a second copy of every table.

## The choice

A merger keeps the frames as they came, and an answer is a pure function of the frames of its contributors.
It merges ahead during the epoch, on the bet that everyone will finish. If the bet is lost, it reads that shard
again without the switch. Revisions are the same function over more frames. A report is 5 or 6 bytes in a frame and 16
or more in a table, so frames are also the cheap form to keep.

The alternative, to tag each table entry with who reported it, was not built.

## Two mergers, one of them late

The starting design has both mergers finish and propose every time. Here both *hold* the frames, but the second
starts only if it has seen no answer 450 ms after it could have made one. That is a timer and not a failure
detector: nothing has to be declared dead first. It halves the merging and the log's traffic in every healthy epoch,
and costs up to 450 ms in a failure. Large shards were merged ahead by both, until [the sieve](merge-through-a-sieve.md) made that needless.

On `kestrel` (5 coordinators, 4,000 switch processes, 296 queries) we counted 660 merges by first mergers, and 3 by
a second, while the fleet was complete. Having both always propose was not measured.

## Shards are whole measurements

Sharding one measurement across machines needs its parts to agree on one set of contributors, which is a round trip
after the close. We deal a large shard over the *cores* instead. The price is a ceiling: one
distinct count must fit one machine. See [performance](../docs/performance.md#what-breaks-first).
