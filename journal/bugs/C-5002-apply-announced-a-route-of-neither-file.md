# C-5002: `apply` blackholed a host that neither the old files nor the new would

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** New files replaced a route rule's query, and moved its destination to a `mitigate --dry-run`. The old `mitigate` announced a host that only the new query listed, and the route stayed for its lease.

**Cause.** A fix of [Y-5](Y-5-a-refused-apply-changed-the-rest.md), `f7bb8fb61`, put off saving a destination until after the replacements. Only the old rule was paused, so its successor sent to the old URL.

**Fix.** That commit is reverted, so destinations are saved before any query is replaced.

**Test.** `RefusedChangesTest.aDestinationMovesBeforeAReplacedQuerysSuccessorHasARuleToIt`.

**Cost.** A refusal again leaves a replaced destination in force (Y-5).
