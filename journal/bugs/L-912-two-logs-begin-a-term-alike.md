# L-912. A receipt missed an old log whose next term began alike

**Fixed.** A receipt's last hash counts too.

## How it showed

Found on real processes by a model that tested the fix of [O-812](O-812-a-carrier-of-the-time-ends-the-guard.md) and had not written it. After a change of `tls.revoked`, both histories begin their next term with the same command. The old log then went on with every switch connected.

## Cause

Only the hash of a term's first command was compared, so that a coordinator which decided one request wrongly would give out no harmful receipts.

## Fix

Receipts are compared as coordinators compare their trails. A trail that no longer has that entry is part of [L-25](L-25-removed-voters-revive-an-old-log.md#what-remains).

## Test and cost

`TrailTest.aReceiptShowsAnotherLogEvenIfItsTermBeganAlike`. A coordinator that decides a request wrongly, and is the home of most switches, can now stop the others too.
