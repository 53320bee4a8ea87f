# PF-4104. A window is admitted at the present limits, and counted at a former one

**Fixed.** Found by a model that tested the promises under faults and had not written the code, on real processes at `eb42b7bc`. Its script still showed it at `be1c4fde`, after the fix of [PF-3001](PF-3001-a-plan-made-in-two-ways.md).

## How it showed

A window by labels' limits got a 422 for the list's least value. That value was raised, and the query was admitted once the new version held. From its second epoch it was `degraded`, with an epsilon of 2 for 0.2, at half of its envelope. That lasts until the old version is a window's length ago.

A new query meets it if any older window uses the column. A standing window meets it when it is edited to use the column. Each way showed in its one run, and neither without the low limit.

## Cause

Admission prices the query by the list's newest version. Each epoch counts it by the former limits of the last window's length, even from before this query or this window began. [PF-4103](PF-4103-an-edit-restarts-another-window.md) has the same root.

## Fix

A new query is counted as it was priced, by the fix of PF-4103. That goes by queries' numbers, which an edit does not change.
So an edit that gives a window its column now saves its epoch, which later versions inherit, and each former limit names the plan's entries that came to the column after it. Such a window restarts if it would reach back to that limit, since a label that has left the list could still be in it.

Pricing the edit at the former limit was the other option. It needs no saved state, but refuses the edit for up to five minutes after the operator has done what the first refusal asked.

## Test

`DepartedLabelsTest.aNewWindowIsCountedAtTheLimitAtWhichItWasPriced`, and `aWindowThatIsEditedToUseAColumnIsCountedAtTheLimitAtWhichItWasPriced`, which was marked. That one had failed for another reason too: its edit was never delivered, and so never took effect. The tester's script passes for an edit, with its control.

## Cost

One field in a receipt, and one in a plan's former limits. It holds for edits from after `upgrade finalize`.
