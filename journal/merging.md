# Merging faster

The target is 20 million reports a second on one core, decoding included. The first design, with a table of every key, did 18.6 million.
[Its successor](#with-the-sieve) also unpacks pairs and makes answers, and **misses the target, [with 15.2 million](#less-to-decode).**

    java -cp 'cli/target/lib/*' org.openjdk.jmh.Main MergeBench -wi 2 -i 4

One operation then merged an epoch of `wide` with the standard mix, about 30 million reports, from frames in memory. It did
not include TLS, forwarding or making answers. The machine was a 32-core AMD EPYC VM that ran nothing else.

## The problem

The baseline merged 13.1 million a second (12.3 to 14.5 in three runs). A flight recording of the same loops put the most
samples on three things: the loop that reads a table's cells ahead, the varint decoder, and the branch on what a probe found.

The read-ahead worked within one block, which is one switch's reports for one measurement in one frame. Our
explanation, not measured, was that most blocks are too small for many cache misses to overlap.

## What was changed

- Each key table queues its additions across blocks, 128 short keys or 32 long ones, and reads all their cells at once.
- A short key's probe has one exit for "this key" and "no key", and the same stores follow both.
- Varints of up to four bytes are decoded from one word, without a branch on their length.
- The sections of 32 frames are read into the cache before the first is decoded.

| millions of reports a second, alternately | 1 | 2 | 3 | 4 | median |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 14.5 | 13.7 | 13.8 | 15.2 | 14.2 |
| after | 18.5 | 18.2 | 18.8 | 18.8 | 18.6 |

The four were measured only together, so any one of them may be worth nothing. Both rows use transparent huge pages, as
coordinators do. The benchmark had lacked that flag, which is why "before" is not comparable with the baseline's
figure. In six side-by-side pairs of runs the flag gained 9 to 15% five times and lost 9% once.

## What did not help, and what is left

On a machine shared with other work, the same benchmark gave 7 million with an error as large as the figure, and could
not tell the versions apart.

Gathering each measurement's blocks first, so that one table at a time stays in the cache, was considered and not
tried: it reads every frame twice, and a merger that works ahead on frames as they arrive has little to gather.

The key table's misses and probes still lead the profile. Next come the sets of pairs, which still read ahead only within
a block. A shard that is split into parts now branches on whether a key is its own; the benchmark does not split shards.

## With the sieve

[The sieve](merge-through-a-sieve.md) replaced those tables. As it counts only when a cutoff is known, the benchmark now goes all the way to answers,
over two epochs in turn, and so asks more than it did. `merge` starts from blocks, and `unpackAndMerge` adds the home's unpacking of pairs.

| millions of reports a second | `1aeadbe`: tables, no answers | `merge` | `unpackAndMerge` |
| --- | --- | --- | --- |
| a 4-core VM of its own, alternately (`d26b11d`) | 17.5, 11.7 | not run | 12.8, 12.0 |
| the 32-core VM at a load of 50 to 130 (`725aed3`) | 15.4, 16.0 | 12.6, 12.7, 18.3 | 6.9 |

Some of the second row's errors are as large as its figures. Like for like, with answers and on the same frames of `wide`, the last replay gave 8 million for the tables and
10 to 18 for the sieve. On frames of `kestrel` it was 6 against 15 to 19. Those ran on the busy machine too.

## Less to decode

Four things changed after `748c5cc`:

- Counts of 1 are left out of blocks.
- Pairs' keys are unpacked by words, and the truncated binary code is read without a branch.
- Blocks that a second reading does not want are skipped unread.
- Up to six cache lines of a section are fetched together.

| millions of reports a second, alternately, on an idle 32-core VM | 1 | 2 | 3 | median |
| --- | ---: | ---: | ---: | ---: |
| `unpackAndMerge`, `748c5cc` | 11.6 | 12.2 | 11.5 | 11.6 |
| `unpackAndMerge`, `74932ab` | 15.2 | 15.7 | 14.8 | 15.2 |
| `merge`, `74932ab` | 24.8 | 27.4 | 26.3 | 26.3 |

    java -cp 'cli/target/lib/*' org.openjdk.jmh.Main 'MergeBenchmark.(merge|unpackAndMerge)$'

The four were measured only together, and with whatever else changed between those commits. The exception is one noisy side-by-side run on a shared machine:
17.0 million before, 16.1 without the last of them, and 19.7 with it.

Leaving out counts at first gave a wrong answer: a key with no bytes, such as `src_ip/0`, then took no room at all, and its reports were lost.
[The proof's reviewer](proof-review.md) found it. Such a key now keeps its count.
