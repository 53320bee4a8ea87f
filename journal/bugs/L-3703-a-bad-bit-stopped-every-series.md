# L-3703: One bad bit in the leader's store stopped every series

**Found by** a model that tested the log and the saved state, and had not written them.

**How it showed.** A bit went bad in a table file of panes. No coordinator got a point until the leader was killed, and `status` showed nothing.

**Cause.** The read threw, and the roll-up was tried again for ever. Only the log's own thread could have the disk checked, and it never read that file.

**Fix.** `Store` remembers a corruption that any read meets, and fails the next write with it. The log then restarts, checks its snapshots, and catches up from the others if they are damaged. A roll-up that overlaps such a reload is thrown away, since it may have read too few panes (only reasoned).

**Test.** `StoreErrorsTest.damageThatAnyReadFindsStopsTheWriterUntilACheckpointIsLoaded`.

**Cost.** A sole voter with a damaged snapshot now stops when the damage is read, and not only at its next start.
