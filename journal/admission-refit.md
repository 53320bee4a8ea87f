# Admission, refitted

## Cancelled capacity did not always come back

`ScenariosIT` failed once in CI with "82.1% of it; 37 of 94 fitted again". Its traffic is generated from the seed and the epoch's number, so every run has other traffic.
The same scenario in virtual time, started at 60 different epochs, failed 5 times.

Two guesses were wrong. Cancelled queries were not held for their last epochs, and growing envelopes took next to nothing.
The cause was that every standing query was priced again from each new sample. A customer's filter matches a handful of sampled records, so its price can move severalfold.
The same 25 queries held 7,415 counters before the greedy ones came and 11,864 after they left, while the switch's real use stayed at 7,260 to 7,280.
One greedy sum takes 11,611 counters, and no longer fitted. Once such a query was out, later refusals also named the wrong budget: the uplink, which was short only because it stood in for counters.

A standing query now holds the reservation that was saved with it. A new sample only says how that is spread over the switches, unless the price has moved more than fourfold.
A larger envelope carries its own reservation through the log. What switches really use still corrects the total.

| | histories | failed the check | counters of the 25 queries, after against before |
| --- | ---: | ---: | --- |
| priced from each sample | 60 | 5 | -32% to +60% |
| held at their reservations | 400 | 0 | within 1% in nine of ten; -22% to +14% in all |

`ChurnThenGreedTest` plays the five histories that failed. `EnvelopeIT` and `ReservationIT` submit what `explain` has just said would fit, so they need the price of one new query to hold for a few milliseconds. They never depended on the standing ones' for longer.
