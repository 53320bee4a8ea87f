# PF-4105. After a list gains customers, a scan elsewhere empties the query by customer

**Open.** Found by a model that tested the promises under faults and had not written the code, on real processes at `eb42b7bc`. Its script still showed it at `be1c4fde`.

## How it showed

A kept query by customer was admitted while its list had 5 labels, and a version with 200 was then accepted. A scan of an address in no list overran another query's window. In every second epoch the customers' answer was then `degraded`, with an epsilon of 1.94 and no key, at half of its envelope. With a window it was so in every epoch. The heap had 256 MB.

It showed in 3 runs of 3, and not when the longer list came before the query.

## Cause

`ListAssessment` checks that the users' higher cost fits, but `QueryState.putList` saves no new cost. `Windows.paneBytes` guarantees only what was reserved at admission, here 12,000 bytes for 480,000. So the query lives on spare memory until another window takes it. By reading, the same goes for a lowered limit, an answer's reserved keys, and a series' disk.

## Fix

None has been tried. The tester proposed to save the users' new reservations with the list's version, and to serve a pane that is inside its envelope first.

## Test

None. A marked test compared two queries' reservations, and was withdrawn: it passed by chance in 2 of 8 runs, in which a query was priced at 15 MB, probably as on an idle network.
