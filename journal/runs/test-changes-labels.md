# Tests restated for thresholds by label, routing fields and negation

| test | change | why |
| --- | --- | --- |
| `AnswerJsonTest.writesWholeNumbersWithoutExponents` | expects `window_start_epoch` and `gaps` | every answer has them |
| `QueryTextTest`, a mistake's place | `src_ip != …` became `src_ip >= …` | the first is now a query |
| `QueryTextTest.neverOffersAWordThatMeansSomethingElse` | `src_as` became `src_tos` | the first is now a field |
| `ControlMessageSizeTest` | records also have the largest routing fields; four numbers a row | the largest message grew. Its limit is the same |
| `RoundTripTest`, `PlanCodecTest`, `ModelRecord` | also draw negations and routing fields | more is covered |
| `IngressAndLabelsTest` | every case also checks the answer's form | stricter |
| the same, `eachKeyIsJudgedByItsOwnThreshold` (new) | at first it had the others' envelope of 1, and was degraded but true. It now has one that covers its traffic | `ok` is promised only inside the envelope |
| the same | its distinct count by address need not list two thresholds. One by label was added, which must | with seed 19 the true answer has only keys without a value |
| the checker's and the simulation's revisions and contributors | compare reports, and the switches of the answer's own epoch | the same without a window |
| the checker's `OK` and `ENVELOPE` | look at every epoch of a window | the same without a window |
| `lab chaos`, faults of lists | the list also has a column | the random draws are the same |

A second reader checked the proofs of top N and of thresholds by label against `KeyListing`, and found no wrong answer. As described here, no restated test is weaker; the reader did not see their diffs.
It noted that the top N are chosen by observation. With sampled routers an estimate may then be raised to its lower end, so an unlisted key could have had a larger estimate. `unlisted_upper` still holds.
