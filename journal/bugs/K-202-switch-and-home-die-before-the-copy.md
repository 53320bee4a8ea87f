# K-202. A revision is lost if a light switch and its home die before its spare copy is made

**Fixed.**

## How it showed

Found by a model that read what the journal admitted, in [K-11](K-11-late-reports-miss-their-revision.md). If a contributor and its home both died just after an answer that lacked another switch, that epoch got no revision.

## Cause

A light switch is [copied](../lazy-spare-copies.md) only once a merge begins without some switch, and no answer waited for that copy.

## Fix

If a merge lacks a switch that is in service, each aggregator declares its reports only once their first copies are acknowledged (`ReportNode.awaitsCopies`). The wait ends 1 s after the close, well before the cutoff, and there is none in an overload.
If the copy is later still, the late switch now [extends the answer](K-11-late-reports-miss-their-revision.md#extensions).

## Test

`LostReportsTest.firstAnswersWaitForSlowSpareCopiesSoThatOneHolderMayDie` holds the copies up for 700 ms, and asks for `ok` revisions.

## Cost

Such first answers come a round trip and up to a heartbeat later.
