# K-3045. A carpet's route could come very late

A model that had not written the code read it in the record.

## Cause

A prefix outwaited every rule that could list a part of it: 25 answers beside a range with a window, and six windows if the flood moved. There are no such waits now. A restart of the hosts' window still delays a route, by at most that window.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aCarpetIsDroppedWithItsFirstAnswerAndAHostsPrefixSaysWhyItIsNot`. `RandomFloodsTest` plays random cases.
