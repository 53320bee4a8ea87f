# A second reading of the fixes to envelopes and to limits on sizes

A second reader tried to break the fixes of Q-7, Q-8, Q-9, K-12, K-16, R-13, A-13, A-14, S-12 and I-21, and the closing of K-6, on three cores of a machine with a load average of 56 to 70.

## What broke, and is fixed

- [R-13](../bugs/R-13-large-plan-fills-the-heap.md). A running switch waited for a small change, and for its watermark, behind other switches' whole plans. Plans also still piled up for switches that read slowly.
  One switch that never confirms holds up nobody.
- [A-13](../bugs/A-13-replies-too-long-to-send.md). A long reply never ended for an HTTP/1.0 client that kept its connection.
- The tutorial's refused query was refused for a flood, where the text says that it lists too many keys. That reason comes first again.

## New refusals

The verdicts on 178 lone queries were compared with those of `f3a83809`, in virtual time, on 4 or 8 switches that were idle or had 500 to 50,000 records an epoch.
The thresholds went from 20 to 10,000,000, and epsilon from 5% to 25%. Nothing new was refused on the idle network, nor with 500 single packets. Heavier traces lost 12 to 75 queries, all with absolute thresholds under about a three-thousandth of the traffic.

Twenty-seven borderline queries were then installed whatever their verdict, and one switch was flooded to 95% of the envelope.

| verdict | queries | `ok` in the flood | `degraded` |
| --- | ---: | ---: | ---: |
| admitted | 16 | 16 | 0 |
| refused for a flood's counters or uplink | 9 | 3 | 6 |
| refused for the keys that its envelope has room for | 2 | 2 | 0 |

The three that were refused needlessly had been costed at 61,695 counters or 1,037,091 bytes, which is at the limit. A flood is not the worst case of the last two. So the refusals were left as they are.

On real processes under the `demo` profile, the contract's examples and 20 valid examples from the documents were submitted together, and only the one that is meant to be refused was. `./highwater demo` found its flood, with `ok` answers.
`lab study envelope` on `demo`, seed 3, admitted 414 and had no answer degraded inside its envelope. `lab study capacity` admitted 486 on `wide`, seed 2, in virtual time. **`wide` was not run on real processes.**

Slow readers and pipelined requests for a long list fared as at `f3a83809`. A-14, S-12, I-21 and the changes for Q-9, K-12 and K-16 were only read, beside those studies, and no fix was reverted to see its test fail.

## Changed tests

- `CrowdedSwitchTest` had lost its flood inside the envelope, which a query from an earlier version can still meet. That case passes, and is back beside the new one.
- `OverrunIT` is as strict. Its old queries are rightly refused, it still asserts that both switches are overrun, and its first failure was mended in the product.
- `AdmissionPolicyTest` is as strict. A label's cost doubles with the headroom, within the same tolerance.
- `FuzzIT`'s check of the logs had become too narrow. It now also finds nine more exceptions, and the product's own messages that a task failed. It leaves out `IllegalStateException`, which Vert.x logs now and then when it cannot register a connection.

## K-6

It stays closed. The soak that was asked for has been run, the growth has an explanation at a tenth of the size, and no symptom is left that a test could show. [Its entry](../bugs/K-6-stalls-and-growth-unexplained.md) now says what that evidence cannot show.
