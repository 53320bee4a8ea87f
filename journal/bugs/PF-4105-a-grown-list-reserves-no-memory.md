# PF-4105. After a list gains customers, a scan elsewhere empties the query by customer

**Fixed.** Found by a model that tested the promises under faults and had not written the code, on real processes at `eb42b7bc`. Its script still showed it at `be1c4fde`.

## How it showed

A kept query by customer was admitted while its list had 5 labels, and a version with 200 was then accepted. A scan of an address in no list overran another query's window. In every second epoch the customers' answer was then `degraded`, with an epsilon of 1.94 and no key, at half of its envelope. With a window it was so in every epoch. The heap had 256 MB.

It showed in 3 runs of 3, and not when the longer list came before the query.

## Cause

`ListAssessment` checks that the users' higher cost fits, but `QueryState.putList` saves no new cost. `Windows.paneBytes` guarantees only what was reserved at admission, here 12,000 bytes for 480,000. So the query lives on spare memory until another window takes it. By reading, the same goes for a lowered limit, an answer's reserved keys, and a series' disk.

## Fix

A list's new version carries its users' present need of keys, memory and disk, and the log saves that beside the cost in their receipts. Panes, answers and series are guaranteed the larger of the two.
A raised envelope had the same fault, by reading: it saved only a switch's counters and uplink. It now carries these costs too.

## Test

`OverbookingTest.aListThatGainsLabelsReservesTheMemoryThatANewWindowWouldGet` and `DepartedLabelsTest.aWindowIsGuaranteedTheMemoryThatItsListsNewVersionWasPricedAt`. Neither compiles without the fix, so the tester's script is the evidence of the failure. That script now passes, with its control.

## Cost

Each user of a list is priced once more with a new version, and takes about 20 more bytes in the log. Costs are saved only after `upgrade finalize`. A query whose traffic is not seen at that moment keeps what it had.
