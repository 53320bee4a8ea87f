# SC-2. 100,000 switches miss the deadline

**Open.** Answers are late, and lack healthy switches.

## How it showed

In [a recorded run](../many-sites.md#on-many-machines) on 32 coordinators in eight sites, calm epochs took 2.7 to 4.4 s, and lacked up to 5.5% of the switches. No answer was wrong.

## Cause

Every aggregator works for the whole fleet, so adding machines does not help. [Three of those costs have been cut](../moved-switches.md#what-every-aggregator-does-for-the-whole-fleet) since, and the run was not repeated.
Every aggregator is still sent all statistics, holdings and progress, and every sketch still goes to one site.

## Test

None. The simulation does not charge a coordinator for the size of its fleet.
