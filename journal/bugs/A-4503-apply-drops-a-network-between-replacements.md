# A-4503. `query apply` dropped a /16 while it gave three queries a window

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The files had rules for hosts, /16s and /24s, in that order, and one /24 had a carpet. Neither the old files nor the new drop the /16, yet it was blackholed, and stayed so.

## Cause

Queries are replaced one by one, so the new /16s met the old /24s, which had [another window](A-4501-carpet-drops-its-network-across-windows.md). With only that fixed, the /16 was still dropped [once the old /24s were cancelled](A-4506-cancelled-query-rewrites-evidence.md).

## Fix and tests

Those of the two causes. The case then passed on real processes.
