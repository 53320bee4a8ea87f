# K-3035. Answers waited after all coordinators restarted beside a cut

**Open.** It is [L-602](L-602-tokens-wait-for-the-switches.md), which has the cause.

**Found by** a model that tested sites and had not written the code, in seed 5093 of `FAR_SITES`.

**How it showed.** Two of four switches are cut off, and all five coordinators are then killed. The seed passes now, and fails in two of six variants of its delays.
That fault draws whether the machines lose power. They did in both failing variants, and not in the two passing ones that were looked at. A restart that keeps the machines' marks carries the proven time, and waits for no switch.

**Test.** `WrongClocksTest.aRestartOfAllCoordinatorsWaitsForNoSwitchThoughHalfAreAway` passes, and `aRebootOfAllCoordinatorsWaitsForNoSwitchThoughHalfAreAway` is marked as expected to fail.
