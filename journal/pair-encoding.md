# Five bytes a pair

## The problem

"Over 2,000 destinations" at epsilon 0.25 reports a third of all pairs. The first encoding was the key and a
four-byte coupon: 8 bytes for IPv4 and 20 for IPv6, nearly 10 on average. Admission refused the query on
`wide`, because with headroom it needed 1,301,828 bytes an epoch from a busy switch that has 1,060,000.

## Options

| option | verdict |
| --- | --- |
| send a fingerprint of the key | rejected on paper: two keys at 0.6 T that collide make a wrong answer, far more often than delta |
| a floating-point coupon of two bytes | not built: one byte less again, for a new estimator |
| **three-byte coupons** | needed a better bound, below |
| **sort a batch by key, write each key once, and only the bytes that differ from the last** | costs 2,048 counters and a sort |

With 24 bits, a key with 10 million items repeats a quarter of its coupons. The first bound treated every
repeat as a possible loss, so intervals for such keys would have been too wide to be `ok`. Seeing the coupons as
balls in bins removes that bias, and `DistinctBound` now takes the tighter of the two views.

While proving that, we found a flaw in the merger. It stored `coupon XOR hash(key)`, so two keys whose hashes
differ only in the low 24 bits would lose *many* pairs to each other, not one. It is a 1 in 10¹² event for two
given keys, but there are millions of keys. It now stores a proper hash of both.

Grouping also made merging cheaper: a key is looked up once for up to 16 coupons.

## Measured

On the busiest switch of `wide` and of `kestrel`, two seeds each, a sampled pair now takes 5.4 to 6.0 bytes, resends
included. That query is 390 to 500 kB of an epoch's 1,060, all the mix's distinct counts are 820 to 880 kB, and the
whole mix is 940 to 1,040 kB. So the mix fits a busy switch, but with no headroom at all.

We expected thinning a switch's heaviest sources to be the next halving. Counting the generated traffic first showed
that it would save 1 to 3%: a busy switch has 60,000 to 70,000 sources, and hardly any reaches enough destinations
*there*. It was not built.
