# K-64. Simulations pass by their seed

**Open.** Some simulated fault tests pass only for their seed: with other seeds, a leader that freezes amid stalls delays answers until up to 13 s after the close.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

`ShortOfProcessorsTest.aLeaderThatIsLostAmidStallsIsReplaced` has only seed 7. Of seeds 1 to 23, its frozen leader costs the deadline in 9. In seed 23, two epochs were published 13 and 11 s after their closes.

## Cause

The test asserts of one seed what the product keeps only in some. The late answers are [R-10](R-10-cold-switches-starve-coordinators.md)'s. The build also runs only variant 0 of each seed's delays.

## Fix

None. More variants in the build would make it fail by chance until R-10 is fixed.

## Test

`ShortOfProcessorsTest.aLeaderThatFreezesAmidStallsIsReplacedInTimeInEverySeed` asks of 100 seeds the deadline that seed 7 keeps, and is marked as expected to fail. R-10's marked test has the same case, beside a killed leader.
