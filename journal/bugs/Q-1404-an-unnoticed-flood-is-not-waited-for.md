# Q-1404. A request just after the close can miss a flood that no switch noticed

**Open.**

## How it showed

Switches' own forecasts were joined to admission's wait, in a fleet of 200. Traffic moved to a port that already had 1% of it, and a request came before that epoch's statistics.
Its envelope was below the flood in two cases:

- the port rose to 5% of every switch, where a switch tells of a shift of 8%;
- the flood began in the epoch's last half second, after the switches' last look.

Such a request comes in the 1.5 s after the flood's first close, so it is a program's and not a person's. Answers stay true to their stated bounds.

## Why it is left

Only waiting for every epoch's statistics closes it. That would hold a third of all requests for up to 1.5 s, as [the design](../submissions-do-not-wait.md) says.
The contract allows 2% of envelopes to be too low, and the mix stays well under that. A client that submits only in this moment, and only on such floods, does not.
To wait always, have `UnchangedTraffic.holdsFor` return false.

## Test

Two marked tests in `FloodOnKnownPortTest`.
