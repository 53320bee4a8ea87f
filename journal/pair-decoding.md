# Pairs that are cheap to decode, in fewer bits

## The problem

A busy switch coded its packs arithmetically, to save 4% of their bytes. In a storm most switches are busy, so that coder took 18 of the coordinators' 42 s of decoding. Even Huffman-coded packs went through zlib, a loop of unpredictable branches, and a counting sort.
Yet bits matter too: on `wide`, each bit of a pair is about one more query admitted.

## Options

The same 1.5 million pairs of a tripled `kestrel` (seed 7) were packed and unpacked by each coder, with equal checksums. Times are the best of 15 passes on one core of an AMD EPYC VM at a load of about 40, so trust the ratios.
The scratch program joined several switches' pairs into one stream. The old coders are at `53e4f573`, and the columns at `d0a762ce`.

| coder | pairs that wait | bits a pair: whole batches; runs | ns to decode one |
| --- | ---: | --- | ---: |
| zlib's Huffman codes | 4,096 | 28.6; 27.2 | 56 to 59 |
| adaptive arithmetic | 4,096 | 27.4; 26.1 | 154 to 157 |
| **columns, with Huffman codes by context** | 4,096 | 27.7; 27.0 | 23 to 26 |
| the same | 8,192 | 26.0; 25.0 | 24 to 26 |
| the same | 16,384 | 24.4; 22.7 | 22 to 23 |

On the pairs of `dense`, the runs took 23.4, 22.2, 23.0, 21.0 and 18.6 bits. The contexts were chosen on these two sets.

- **Counting first showed that the arithmetic coder's gain was its contexts,** not its fractions of a bit. With the same contexts, Huffman codes were within 0.1 bit a pair of the entropy. zlib cannot change its code with each symbol, so `HuffmanCode` is our own.
- **Sorting more pairs together gains three times what any coder does.** A counter saves only about 7 bytes that way, and 35 or more in the table of sums. So the packer borrows only spare ones, and gives them back at once (`PairSampler.divideCounters`).
- A run is now a pack of its own, so the encoder holds nothing between packs. That costs about 0.5 bit at 4,096, which is why runs there lose to the arithmetic coder by 0.9.

## The roofline

A pair has about 0.55 key symbols, 0.6 group symbols and one coupon. Each is a chain of a load, a shift and a look-up, of about 14 cycles, which makes about 12 ns with the stores (arithmetic). We measured twice that on a crowded machine:
half on coupons, and a fifth each on keys and groups. Reading a lone coupon with one load, and interleaving two columns, were not tried.

## Shorter coupons: computed, not built

A coupon is still 14 of the 23 to 27 bits. With a shorter mantissa more of them collide, and the bound then asks for a larger sample. These are the sampled items of a key at a threshold of 2,000, by `DistinctBound.levelFor`:

| mantissa | ε = 0.2 | 0.25 | 0.3 | 0.5 | the least ε that the largest keys allow |
| ---: | ---: | ---: | ---: | ---: | ---: |
| **14** | 1,044 | 771 | 569 | 229 | 0.14 |
| 12 | 1,090 | 787 | 594 | 229 | 0.15 |
| 11 | 1,214 | 840 | 620 | 234 | 0.22 |
| 10 | 1,610 | 978 | 691 | 244 | 0.32 |

So 12 bits would save about 5% of the bytes, and 11 bits 10% at ε = 0.5. It would cost the coordinators more pairs, and need one more choice saved with each query.

## Repeats on a full link

59 of 60 sampled pairs there are repeats. `PairSampler.take` now sifts 64 at a time in short loops, and marks the survivors in a word.
Lists of places, tried first, left its share of the meter at 4.8% for 5.6%, with most of it in the loop whose stores depend on the filter.
