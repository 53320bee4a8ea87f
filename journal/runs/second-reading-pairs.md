# A second reading of the new path for pairs

By a reader who did not write it, and who ran nothing. Read: the proof, `PairSampler`, `PairSender`, `PairPacker`, `FilterHash`, most of `PackQueue`, and the diffs of six [restated test classes](test-changes-pairs.md).
Not read: `PairThrottle`, the coders, the decoder and `PackBomb`.

**No wrong answer was found.** A band holds only coupons at or above its floor level's cut. It is discarded only once the count's level has reached that floor, and the summary states that level. Reports are counted as they are written, so every one below the final cut is declared.

| test | verdict |
| --- | --- |
| the case of `SheddingTest` that lost its mark | unchanged |
| `aBurstAfterTheEpochsTimeIsUpIsShedToo` | stricter for that burst. But this class no longer shows that a writer which is cut short makes the *seal* partial |
| two of `PairThrottleTest` | weaker, as declared. Both concern counts beyond their envelope, so no promise is eased |
| `TunerTest` | weaker, as declared: its epoch may now make 15.7 parts of reports for a capacity of 13 |
| `PairPackTest.runsPackSkewedKeys…` | an easier workload, as declared. The default packer no longer meets the 5% |
| `NumberCodecsTest`, `CounterAuditTest`, the rest of `PairPackTest` | as strict |
