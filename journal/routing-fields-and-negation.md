# AS numbers, the output interface and negation

## The problem

Operators ask by AS and by output interface, and leave out trusted sources. A field touched some 36 files, as each had its own list of fields.

## One table

`Field` now has each field's width and source, and `Filter.numbers(field)` gives any field's ranges. JSON, query text, plans, the classifier, the samples
and admission loop over the table. Three places still name a field, because they decide a layout: its column in `RecordBatch`, its decoders, and its word in `KeyLayout`.
The oracle keeps its own list on purpose.

## Records that lack a field

A missing AS number must not read as AS 0, so a switch with such a record does not count in that query's epoch.

- **Spare bits of the header** would have cost nothing to write. But the flow cache and the samples take the header whole.
- **Each source tracks it,** as listeners do for ports. That would have been four implementations.
- **A byte for each record** (chosen). The meter ANDs them until all three fields are known to lack, which on packets is after an epoch's first batch.
  The three columns are not cleared, and not copied for helpers unless a batch has them.

A seal names only the absent fields that its plan reads. Otherwise every capture's seal would be irregular, and merges would sort contributors query by query.

Keys get two more words, only while some sum reads a routing field. Packing fields by need would fit most keys into the two words that there were,
but the five wide numbers alone take 148 bits. Such a plan also does without the flow cache, which does not keep these fields. That costs a light switch processor time, and was not measured.

**Cost to other queries.** We timed the commit against its parent, alternately: `VirtualFleet` on `kestrel,seed=91,switches=60,load=0.08` with 291 queries of the mix, on three cores of a machine with a load of 50 to 80.
The median CPU-ms an epoch were 2,110, 2,770 and 2,760 before, and 2,920, 2,780 and 2,680 after. One pair at full load gave 21,650 and 19,950.
So no cost showed consistently, but the noise would hide one of a tenth or more.

## Negation

Negated numbers become the ranges that remain, as query text already had it. So the classifier, Flowspec and `device` filters need no case for them.
Addresses and labels are subtracted from the same index's intervals, at no cost for a record. We did not expand them into prefixes: one IPv6 host would take 128.
Negated flags are no product of a test for each byte, so they have an index of their own.

Routes refuse `not` as they refuse any field that they do not know, unless the key has that whole address.

## What failed

- `not` with `0.0.0.0/0` and `::/0` left nothing out. The canonical form of all addresses was the empty list, which under `not` means none. Trying odd filters by hand found it.
- Reading sFlow's gateway record left the cursor inside it, and the datagram's later samples were lost (and declared lost). The decoder's first test found it.
