# K-44. Fault runs on real processes failed, and were not traced

**Open.** On a machine that is short of cores, fault runs have had late answers and missing switches, and nobody has shown that the shortage is the only cause.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

Four of five recorded runs failed on time or contributors ([chaos](../runs/chaos-with-fixed-seats.md), [campaign](../runs/campaign-with-fixed-seats.md)). `lab/overload` found no leader once its links were capped, and [passed in none of its later runs](../runs/fault-tests-of-the-report-path.md). No answer was wrong.

## Cause

Unknown. Every run shared its cores. The symptoms resemble [R-10](R-10-cold-switches-starve-coordinators.md) and [K-3](K-3-full-links-stop-answers.md), but only by circumstance.

## Fix

None. In [later runs](../runs/storms-and-cold-fleets.md) with cores to spare, `lab/overload` had every switch on time, and a campaign of ten faults passed. Next, run the whole campaign on idle cores.

## Test

**There is no marked test,** because none is known to fail every time for the reason that those runs did. A run on real processes fails by chance.

The lost leader was sought in the simulation: every coordinator stood still half of the time, and links were then capped at 70% or 30% of the reports and dropped packets. The log kept its leader in all 16 runs. The simulated log is a model, so that does not clear the real one.
