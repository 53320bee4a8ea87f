# Checking answers without disturbing them

Measured on a 32-core AMD EPYC VM, shared with other work.

## The problem

A run of `wide` gives 150,000 answers about 24 billion records, and one of `kestrel` has a billion records in each epoch.
Checking them during the run would take the cores whose latency is being measured. Checking all of them afterwards would take hours.

## What we do

Clients stamp an answer and keep its bytes. After the run there are three checks, of rising cost.

1. **Form**, on every answer.
2. **Planted keys**, on every answer. Planted records have addresses that nothing else has, so their keys' true values follow
   from a few thousand records. We first meant to write a closed form for each key. Running the ordinary oracle over the planted
   records alone is less code, and covers every query whose key has an address.
3. **Whole answers**, for as long as is allowed, beginning with the epochs in which the traffic changed.

## The oracle's memory

A map of every key for every query was not tried at scale: 70 unfiltered queries over 16 million pairs would hold hundreds of
millions of entries. It is the second opinion in `OracleTest`. The oracle takes two passes, since generating a record again is
cheaper than storing it. The first bounds keys from above in hashed buckets, and the second counts only what could matter. A bucket
that is too full costs time, never truth.

## Its speed

All 500 queries on one epoch:

| version | `wide`, 80 million records | `wide,switches=200`, 4 million |
| --- | ---: | ---: |
| a switch to a thread; each record through all its queries | 22 s | 5.7 to 6.2 s |
| busy switches cut into stretches of time; unfiltered queries take a batch at a time | 15 s | 1.5 to 2.2 s |

The small network showed the fault in the first version: two busy switches kept two threads working while thirty waited.

So 30 s of checking covers every answer of a small run, and about a thousand of a `wide` one. The report says how many.

## One stream for each operator

A stream's queries are fixed when it opens, and churn changes an operator's. A stream for each query would have been simplest,
but makes 500 clients of 200. Closing and reopening would add a reconnection to the wait of whoever changed just then. So the new
stream opens a second before the old one closes, and an answer that is read twice counts at its first reading. Its two copies are
compared as well. This was reasoned, not measured.
