# A-502. A share fired for a bystander while a live router was missing from its query

**Fixed.** A switch that is in none of a query's answers still counts with the traffic that it states.

## How it showed

Found by a model that tested the clients and connectors, and had not written them. A router with 93% of the traffic exported no `src_as`, which the query named. After 105 s the rule on 30% fired for a key with 4.6%.

## Cause

`WholeNetworkShare` took a switch that was in no recent answer for one that is out of service, without looking at its statistics.

## Fix

Statistics of the last five minutes count. A switch that was only left out for want of samples has next to none of a filter's traffic, so it still counts as nothing in a share of what is matched.

## Test

`WholeNetworkTest.aSwitchThatIsMissingOnlyFromThisQueryStillCarriesWhatItStates`.

## Cost

For a share of matched traffic, all of such a switch's traffic may match, so few keys fire. A `device` filter that leaves it out ends that.
