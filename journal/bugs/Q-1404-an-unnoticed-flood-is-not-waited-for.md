# Q-1404. A request just after the close can miss a flood that no switch noticed

**Fixed.** A request waits for the last closed epoch's statistics.

## How it showed

Switches' own forecasts were joined to admission's wait, in a fleet of 200. Traffic moved to a port that already had 1% of it, and a request came before that epoch's statistics.
Its envelope was below the flood in two cases:

- the port rose to 5% of every switch, where a switch tells of a shift of 8%;
- the flood began in the epoch's last half second, after the switches' last look.

Such a request comes in the 1.5 s after the flood's first close, so it is a program's and not a person's. Answers stay true to their stated bounds.

## Cause and fix

Admission guessed from switches' forecasts, with three thresholds, whether the last epoch was like the one before. No forecast can tell of an epoch's last moment, and the contract's 2% is of whichever requests a client makes. So the guess is deleted, with the coordinators' record of forecasts.
Switches still send forecasts, which get the plan priced for a storm before its first epoch closes.

## Cost

Statistics leave a switch 0.7 to 1.3 s after the close. A request in that time, about one in three, waits for them and for a refresh, which takes 0.1 s for 50 switches and 0.5 s for 4,000. In the epoch after a switch dies, requests wait until 3 s after the close. So they do in every epoch beside a switch that lags, unless it is shown as `slow` and all such carry at most 1% of the records.
These waits were reasoned, and not timed on real processes. [The design that this undoes](../submissions-do-not-wait.md) has the alternatives. Sending a small fleet's statistics sooner would shorten the wait, and was not tried.

## Test

Two tests of `FloodOnKnownPortTest` were marked, and pass. `JustClosedEpochTest` had a test that a request does not wait under steady traffic, and two of when it does. One test that it always waits replaces the three.
