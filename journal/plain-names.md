# The field's words, and a recipe that was tried

**Outcome.** Code, metrics, messages and docs use the usual terms of networking, streaming algorithms and Raft. Twenty terms of our own remain, in
[one glossary](../docs/glossary.md), and [earlier names](earlier-names.md) translates the rest. Writing down how to add a field showed that doing so could have
changed the meaning of saved queries. That is fixed.

## The problem

A reviewer who read 72 classes counted 87 invented or repurposed words, such as *gate*, *sieve* and *census*, and did not find "heavy hitter" or "backpressure" anywhere.
They judged that they could not safely change the counting or overload policy. Of 593 named constants, 290 had no comment.

## What was decided

These were reasoned, not measured.

| question | chosen | the other option |
| --- | --- | --- |
| Define the words, or replace them? | Replace. A reader who knows count-min sketches should not have to learn *sieve* | The table of words in the architecture page had 29 definitions, and still covered only 15 of the 87 |
| Rename metrics and JSON fields too? | Yes, in the same release as a new wire version. The changelog lists them | Keeping `census` and `ledger_*` would have spared dashboards once, and kept two words for one thing for good |
| A constant whose value was never measured? | Its comment says "chosen by judgement" | A plausible reason, written afterwards, would read as evidence |

## Trying the recipe

[The steps for adding a field](../CONTRIBUTING.md#add-a-field-or-a-measure) were followed in a copy of the tree, once for `dscp` and once for `tcp_flags` as a key. Both passed `DifferentialTest`,
which compares real switches and coordinators with a naive count. The decoders' step, the filter and the third sum were only checked by reading.

- **Our first draft said to put the new field after `PROTO`,** because `KeyLayout` packed keys in the order of `Field`, and took every field from `DEVICE` on to be outside the header.
  But saved queries name fields by ordinal, so after an upgrade a query by `device` would have counted by `dscp`. `KeyLayout` now has its own order, and `SavedOrdinalsTest` pins the ordinals.
- **The oracle took any unknown field to be the protocol,** through a `default` case. It now fails to compile until it is taught the field.
- **The fields' names were written out in three places** beside the enum. The parsers now take them from it.
- **Two traps remain, and the recipe names them.** `SumTable` keeps a measurement's number in the header's upper bits. And `FlowCache` erases TCP flags for unfiltered sums once it thins its flows.
  We left that second step out on purpose, and `DifferentialTest` still passed, so a new key on flags needs a case in `PreAggregationTest`.
- **A third sum is not a small change.** Bytes against packets is a boolean in the switch, and a comparison with `Kind.BYTES` in admission, the merge and the oracle. No query has needed one, so we describe that and leave it.
