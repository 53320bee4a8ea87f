# C-4210: Another body with a used key got 201, and a null name erased `NAMED`

**Found by** a model that tested the clients and connectors and had not written them.

**How it showed.** A query with a stated threshold was saved. The same `Idempotency-Key` with a body that left the threshold to admission got 201 and the first query. And `"name": null` beside a text with `NAMED` saved no name.

**Cause.** A retry was completed from the saved query, whether or not admission had chosen those values. The name was tested with `has`.

**Fix.** A retry may leave out only what the first request left out. A null name counts as absent.

**Test.** `LeftOutThresholdsTest.aBodyThatLeavesOutWhatTheFirstStatedIsNoRetry` and `aNullNameLeavesTheNameInTheText`.

**Cost.** None.

**Runs.** The tester's script passed after the fix. Its control was not run again. The machine was shared, with load averages over 100.
