# C-3012: The Cluster page promised 20 more queries where three fitted

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** With incidents open, and queries that each took 9% of the processor, it said "roughly 20", and the fourth was refused.

**Cause.** It priced the next query as the newest ones, which were incidents' cheap follow-ups. It also counted as free the 9% that admission keeps for follow-ups and cheap queries.

**Fix.** It leaves out both.

**Test.** `ConsoleDetailsIT.theOutlookLeavesOutFollowUpsAndTheRoomThatIsKept`.

**Cost.** The console repeats two constants of `BudgetLimits`. For very cheap queries, or where no room is kept for follow-ups, the figure is a little low.
