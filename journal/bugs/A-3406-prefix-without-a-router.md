# A-3406. A prefix was dropped on an answer that lacked a router

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

Most of a host's flood entered at a router that exports flows. The rest and the neighbours passed the /24's threshold, and the wait was counted in first answers.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aPrefixIsJudgedOnlyOnceItsAnswerHasTheLateRouter`. `RandomFloodsTest` plays random cases.
