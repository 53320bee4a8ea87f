# Q-15. A restarted coordinator admits queries as if absent switches did not exist

**Open.** If a switch is away while a coordinator restarts, that coordinator admits queries without regard to the switch's traffic or sampling. It can give an envelope that is too low, or accept a query that the others refuse.

## How it showed

`lab chaos --live --attack` broke `SAMPLES` in 1 of 10 tries (seed 8302). A query that a sampled switch could not serve was said to fit, 1.4 s after a coordinator had rejoined and just after that switch had fallen silent.
That this coordinator gave the reply is inferred from the times.

The scenario `restarted-admission` then killed the busiest switch and restarted one coordinator. That one gave an envelope of 13.0 MB at the busiest switch, and another gave 24.9 MB. Commit `71beb445` does the same.

## Cause

`StatsCoverage` counts a silent switch by its last statistics for five minutes, since its traffic is likely to return. Those are kept in memory only.
A coordinator that has restarted asks only for the statistics of switches that have a home, and only their homes answer (`FleetRegistry.askForStats` and `resend`). After one second it takes its view for whole.

## Fix

None has been tried yet. A coordinator should ask for every enrolled switch of which it knows nothing, and any peer should send what it has, even if that is no longer fresh.

## Test

`OutagesTest.aRestartedCoordinatorLearnsTheTrafficOfASwitchThatIsAway` is marked as expected to fail. Its control, with the switch connected, passes.
`lab/promises/check DIR restarted-admission` shows it on real processes.

## Cost

None, since nothing has been changed.
