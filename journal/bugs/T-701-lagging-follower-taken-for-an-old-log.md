# T-701. A follower that lagged could take its log for an old one

**Fixed.** A receipt counts against a log only after the node has caught up again.

## How it showed

Found by a model that read the fix of L-601 and had not written it. A restarted follower could wait for an operator in a healthy cluster.

## Cause

Receipts that switches had just been given were compared with what this node had applied, which may be an entry behind.

## Fix

`LaterReceipts` compares them after a read of the log's end that began once they were shown. Until then such a switch keeps its connection, and only its clock does not count.

## Test and cost

`LaterReceiptsTest`. An old log stops one round trip later.
