# G-313. A refused offer gave no sign, and no offer showed its cost

**Fixed.** A refusal says that nothing was saved, and each offer shows what it takes.

## How it showed

Found by a model that used the console in a browser, as an operator would. Two offers of ten for `WITHIN 0.001%` got a 422, and the page looked as before. Another took 73% of the free counters.

## Cause

A refusal replaced the verdict with one that looked the same. The cost on the page was the draft's.

## Fix

The console explains each offer by itself, and names the budget of whose free room it takes most. An offer can still be refused, since it is priced again on newer traffic.

## Test

`ConsoleClaimsIT.anOfferShowsItsCostAndSaysSoIfItIsRefused`.
