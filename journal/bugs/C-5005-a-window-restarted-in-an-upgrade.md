# C-5005: In a rolling upgrade, a window by label kept restarting

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** On `eb42b7bc`, a limit was raised and a second window by that column was submitted. While the coordinators were upgraded one by one, it restarted six times, and fifteen `ok` answers lacked a customer that was over its limit.

**Cause.** Each replica works out the former limits itself. Since the fix of [PF-4103](PF-4103-an-edit-restarts-another-window.md), the two releases counted the second window at different limits under one plan version. Whenever an old coordinator merged after a new one, the threshold seemed to have fallen.

**Fix.** Until `upgrade finalize`, former limits hold for all queries, as in the earlier release. The state then saves the last query's number, and they go on holding for the queries up to it. Changing those at that moment lost by reasoning: a revision would be counted at a higher limit than the epoch after it.

**Test.** `DepartedLabelsTest.aWindowThatAnEarlierReleaseMayHaveCountedIsCountedAsThatDid`. The three tests of PF-4103 and PF-4104 now finalize the upgrade first, as a new cluster has.

**Cost.** One saved number. Queries from before the end of an upgrade are counted as the earlier release did, which differs for at most one window's length after it.
