# Q-1301. A chosen threshold passed 0.5% of the traffic where that would have fitted

## How it showed

An outside checker compared each choice with the last epoch's exact matching traffic. In a batch of 60, 3 choices were at 0.67 to 0.94% on one cluster. On a fuller one 39 were too high, some at 6%.

## Causes

| cause | in a unit test | fix |
| --- | --- | --- |
| The ceiling was taken from half of the pricing estimate, which adds a standard error. One large record in a filter's sample multiplies it. | 3.1 times too high | It is also held to two thirds of the last epoch's low estimate, which subtracts a standard error. |
| That estimate follows the busiest recent epoch. | 3.1 times too high after a fall to a quarter | Without a filter, it is taken from the last epoch's exact totals. |
| A choice gave the ceiling up once it would leave under a quarter of a budget free. | The 16th query was 9.8 times too high | The rule is deleted. It also caused [Q-1302](Q-1302-overview-edited-back-and-forth.md). |

## What it costs

The deleted rule let 100 chosen queries stand in the test network, most of them coarse, and left room for an ordinary one. Now chosen queries can fill a budget, as stated ones can, and later ones get a 422. A coarse list that nobody asked for is worse than a refusal with an offer.

A filter's traffic is still estimated from a sample, so its ceiling holds with a high probability, and not always.

## Test

`QueryChoiceTest.oneHugeRecordInTheSampleDoesNotRaiseTheChoice`, `afterAFallTheChoiceFollowsTheLastEpochAndNotTheBusiest` and `aChosenThresholdIsUsefulWhereverAUsefulOneFitsAndNeverAboveATenth`.
