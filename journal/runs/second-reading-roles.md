# A second reading of batches, roles and streams

A model that did not write them read the changes since `daf08ce4`. It ran nothing.

| change | as strict? |
| --- | --- |
| `NewClusterTest` makes its sole voter the leader | Yes. The clocks and the assertion are the same, and a sole voter always leads |
| `PlacementTest` asserts exact evenness only below id 128 | No, and it says so. The product gave that up, so that a change of aggregators moves only their own switches. Two new tests hold it to that, and to 4.5 standard deviations |
| `QueriesOnRecordTest`, `AdministrationTest`, `StreamsTest`, `CommandLineIT` | Yes. Only helpers moved, and cases were added |
| The lab's `Operators.submitAll` sends one batch to one coordinator | **It is another workload, and was not listed.** Eight clients raced through all coordinators before. `ScenariosIT` now has single submissions only in churn and its probes, and `reply_p99_ms` is a batch's time |

No wrong answer or loss was found in `Batch`, `BatchDraft`, `RequestApplier`, `QueryState`, `SizeLimits`, `Succession` or `EventStream`. A batch's claims count what others saved since its draft, and it stops at the first submission that goes otherwise.
The new limits on memory apply only to unreleased rules, so older logs replay alike. Destinations' secrets and the API's workers were not read.

A batch holds its coordinator's drafting lock while it waits for statistics, for up to 7.5 s. Others then wait in turn, each on a thread.
