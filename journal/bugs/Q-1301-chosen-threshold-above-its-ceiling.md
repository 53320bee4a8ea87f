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

## With a filter

A model that read the record listed what was left: a filter's ceiling rests on a sample. Two more ways past it are closed.

- Four or five heavy records that the sample had by chance gave a choice 1.2 to 1.6 times too high, in a unit test. The low estimate now subtracts two standard errors, after which up to four like records count for nothing. If nothing is left, a share of the matching traffic is chosen, which cannot be too high.
- A request just after a close went by the epoch before, even if the traffic had fallen. It now waits ([Q-1404](Q-1404-an-unnoticed-flood-is-not-waited-for.md)).

`SteadyMixturesTest` holds every choice to the oracle's count. None of 3,544 on 60 mixtures was too high, even before the first change. No sample gives certainty: by reasoning, the worst mixture of sizes now passes the ceiling about once in 10,000 choices, where it did once in 250.

## Test

`QueryChoiceTest.aFewHugeRecordsInTheSampleDoNotRaiseTheChoice`, `afterAFallTheChoiceFollowsTheLastEpochAndNotTheBusiest` and `aChosenThresholdIsUsefulWhereverAUsefulOneFitsAndNeverAboveATenth`.
