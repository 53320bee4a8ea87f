# Merging through a sieve

The code and the docs now call this a *sketch* (`merge.Sketch`), and keep *sieve* for [the switch's](light-keys.md).

## The problem

On `kestrel`, "over 2,000 destinations" is one measurement with 60 million sampled pairs an epoch. The merger put every pair
into one hash set and every key into a table, though only 4,000 keys are listed. If a switch did not finish, or raised its sampling
level, it did all that again. Five coordinators [did not keep up](overload-feeds-itself.md), and one died.

## The choice

Add each report to a bucket, by a hash of its key, and nothing else. A bucket is at least any of its keys, over any subset of the
switches and at any higher level, so nothing can make it stale. At the close, count exactly the keys whose bucket reaches the cutoff.
The answers are the same as before, and threads can share a measurement by frames, where they had each decoded all of it.

We replayed one epoch of `kestrel` as switches made it: 183 million reports, and 83 million in the largest shard. 8% of the switches had raised
their level, and were left out at the close. Seconds on one core of a 32-core AMD EPYC VM that was busy with other work, so good to a factor of 2:

| the largest shard | ahead | at the close |
| --- | ---: | ---: |
| tables of everything (`1aeadbe`) | 9.2 | 4.8 |
| a sieve, then a second reading | 2.0 | 2.6 |
| a sieve that watches last epoch's heavy buckets; those 8% never reported, and the epoch before was the same one | 3.2 | 0.5 |

All three listed the same 156,061 keys with the same bounds. The second alone would have added some 400 ms on 8 cores to every wait.
So the buckets that reached two fifths of the cutoff are counted as the next epoch's frames arrive, and the frames are read again only
for another bucket, or an unfinished switch. On five real coordinators, 10 to 20% of the reports were read again.

Not built: decoding once into buffers partitioned by key, with each pair tagged by its switch. It would take about 8 bytes for every
pair, light keys' too, and needs wider entries for long keys.

## What went wrong

- **Watching made one overload worse.** When one switch raised its level a lot, the cutoff fell to 1, every bucket was "heavy", and
  the next epoch counted every key: 33 s. Nothing is watched now if more than a tenth of the buckets would be.
- **We guessed 55 million reports a second.** Decoding and each small block's overhead are most of what is left, and the profile is
  flat. Where most reports come at the close, as on `wide`, little is gained: see [merging](merging.md).
- Counting each key's coupons in a fresh bitmap allocated 690 kB a key. One bitmap is now reused, and cleared coupon by coupon.

## Who merges

The largest shard's merger also had a fifth of the rest. Moving shards by weight would move reports, and needs agreement. But two
coordinators hold each shard already, so they only change places, as one coordinator's heartbeats say. The other ways (choosing a
measurement's shard at admission, or keeping the placement in the log) were only considered.

## On `kestrel`

4,000 switches packed on 22 VMs, 5 coordinators of 8 cores in two sites 40 ms apart, and a headroom of 1.2. Single short runs, checked for
form and planted keys.

| | `90aca9c`, about 350 to 400 queries | `009ccf0`, all 500 |
| --- | --- | --- |
| millions of reports an epoch, at each merger | 61, 24, 21, 20, 17 | 61, and about 16 at each other |
| busy: the JVMs; the whole VMs, by their host | 18 to 25%; 55 to 61% | the JVMs at most 28% |
| answers read, healthy: median; longest | 553; 888 ms | about 690; 942 ms |
| answers `ok` | 98.6% | 99.7%; the largest count was degraded in 13 epochs of 21, by a switch's uplink |
| 2% of the switches killed | longest 1,580 ms | |
| the largest shard's merger killed 200 ms before a close | **a lasting overload**: half contributing, 3.8 s | longest 1,519 ms, all contributing; then a median of 1 s |

Merging was no longer the limit in that overload: the network's tunnel was, at 70% of its one thread before the failure. Each frame went to each
peer in a packet of its own. They now leave together every 8 ms, which took the tunnel to 51 to 61% and the peers' threads from 29% of a core to 14%.
The second run also sent a fifth fewer bytes, so the batches may not be the whole cure.
