# Tests that changed when look-ups moved to helper threads

| test | commit | change | why |
| --- | --- | --- | --- |
| `SumTableTest` | `2179a6bf`, `678b6784` | updates are looked up and then added, and a new property does the first on another thread | the table's interface. The model and the assertions are the same |
| `HelperThreadsTest`, `TrafficTotalsTest` | `2179a6bf` | use `PreparedBatch` and `BatchTotals` | the same assertions, and two more |
| `Pipeline.measure` | `2179a6bf` | a helper prepares three batches ahead, where it selected by rules that were a step old | it now covers stale look-ups too. Rules are stale for fewer batches |
| `CounterAuditTest` | `2179a6bf` | the table's arrays under their new names | entries still count one each |
| `ArchitectureTest.whatHelperThreadsRunTouchesNoCounter` | `2179a6bf` | is `samplingTouchesNoCounter` | the same rule, but helpers now read the table |
| `TokenBucketsTest.noKeyLosesMore…` | `7eb1e1b5` | a third of the weights are one unit, and go through `takeUnits` | to cover that path |

A second reader followed every move of an entry to the generation that discards stale look-ups, and checked that only keys without an entry take tokens. It found no lost or doubled update.
As described, the restated tests are as strict, except that `Pipeline.measure` now meets stale sampling rules less often. It did not read `HelperThreads`, `SourceCursor` or `HeapTrimmer`.

`InboxTest` was rewritten at `ade050ff`, an hour after it was added, since an inbox then took datagrams in place of functions. Its four cases now go through a real collector, and there is a fifth. The race has 5,000 datagrams, for 50,000.
A second reader, who ran nothing, found both forms of `Inbox` and the rewritten test sound.
