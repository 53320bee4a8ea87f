# Y-3204: Series outgrew `history_megabytes`

**Found by** a model that tested history, and had not written it.

**How it showed.** With a budget of 5 MB, a query that had reserved 4.3 MB for a day took 7.2 MB in three minutes.

**Cause.** A step kept up to 50,000 keys for accuracy's sake, whatever was reserved, and roll-ups never looked at the budget.

**Fix.** `HistoryBudget` spreads a reservation evenly over a full series' steps. A step may take its part, what its series has saved, and half of what nobody has reserved; beyond that it is cut. Cutting only once the disk's budget is really full was rejected by reasoning: every series would go on growing at its reserved rate, to twice the budget. Admission uses the same sums, and `status` names a query that is being cut.

**Test.** `SeriesTest.seriesStayWithinTheirBudgetWhateverTheTraffic`.

**Cost.** With nothing unreserved, a flood's steps lose accuracy although the disk is not yet full. Their bounds stay true. A step with no key still takes some 50 bytes for each version.

**On real processes,** with four cores of a busy machine (a load of 55 to 100 on 32). The same three minutes left 0.75 MB.
