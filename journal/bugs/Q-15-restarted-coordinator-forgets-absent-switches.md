# Q-15. A restarted coordinator admits queries as if absent switches did not exist

**Fixed.** A restarted coordinator gets an absent switch's statistics from a peer, or from its own disk.

## How it showed

Found by an independent checker of the promises ([record](../runs/promises-after-the-first-fixes.md)).

`lab chaos --live --attack` broke `SAMPLES` in 1 of 10 tries (seed 8302). A query that a sampled switch could not serve was said to fit, 1.4 s after a coordinator had rejoined and just after that switch had fallen silent.
That this coordinator gave the reply is inferred from the times.

The scenario `restarted-admission` then killed the busiest switch and restarted one coordinator. That one gave an envelope of 13.0 MB at the busiest switch, and another gave 24.9 MB. Commit `71beb445` does the same.

## Cause

`StatsCoverage` counts a silent switch by its last statistics for five minutes, since its traffic is likely to return. Those are kept in memory only.
A coordinator that has restarted asks only for the statistics of switches that have a home, and only their homes answer (`FleetRegistry.askForStats` and `resend`). After one second it takes its view for whole.

## Fix

A coordinator now also names every enrolled switch of which it has nothing from the last five minutes. Any peer sends what it has of such a switch, unless another coordinator is its home.
It asks as soon as it hears a peer or learns of the fleet, so the reply comes within the second for which admission waits.

## Test

`OutagesTest.aRestartedCoordinatorLearnsTheTrafficOfASwitchThatIsAway` failed before the fix. Its control has the switch connected.
`lab/promises/check DIR restarted-admission` now passes (one run).

## Cost

One more bit set in a heartbeat, about once a second.

## After a restart of all

A model that tested heavy use, and had not written the code, paused a busy switch across a restart of all coordinators. 60 queries were admitted where one fits, and 50 answers were `degraded` on its return.

Each coordinator now saves every switch's newest statistics (`StatsFile`), once an epoch or at 100 kB a second. After a start they count as a silent switch's for three minutes, however long the outage was, and never as fresh.
That costs one synced write between closes. Putting them in the log would have cost megabytes of it in a large fleet.

`StatsFileTest` restarts real report nodes. `StatsCoverageTest.aViewAfterARestartAllowsForASwitchThatIsAway` was the marked test. Its fake fleet now has the restored statistics.
