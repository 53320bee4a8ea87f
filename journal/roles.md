# Voters apart from aggregators

## The problem

Every coordinator took reports, so a storm that filled its cores also delayed the log's heartbeats and commits: up to 398 ms on `growth`, against 32 ms on `wide`.
Non-voters could share the load but not take it away. And a switch's home was its id modulo the number of coordinators, so a sixth moved five switches in six.

## Roles

A member has two flags, `voter` and `aggregator`. Both are true by default, and for everything saved earlier. Every member has the log and serves the API.
The voters are fixed. `aggregator` can change online, which drains a machine before its removal, and takes a running cluster's voters out of the report path. So every member keeps an address for switches.

A switch's reports are held by one aggregator more than the voters can lose, up to three. Counting a minority of the aggregators instead would give three voters with six aggregators a third copy of every report, which nobody asked for.
To lose two aggregators at once without delay, have five voters.

## Placement

The shares are calculated, not measured.

| | switches that move, from 5 to 6 | small fleets | state |
| --- | --- | --- | --- |
| id modulo the count | 83% | even | none |
| rendezvous hashing | 17% | with 6 switches on 3, some aggregator has none one time in four | none |
| slots kept in the log, with holes | 17% | even | a switch cannot work it out from its configured addresses |
| hashing with bounded loads | somewhat over 17% | even | a table over all lower ids, in each switch |
| **ids below 128 dealt out, the rest by rendezvous** | 19% of 4,000 | even | none |

Hashing leaves five homes of 4,000 switches uneven by about 25 switches, or 3%. `PlacementTest` holds the spread to chance, and shows that no other switch moves.

## Tests

`RolesIT` drains, removes, rejoins and kills aggregators on real processes, and asks voters only. Every epoch must be on time, have every switch and agree with the oracle.
Its first form had six coordinators and 160 switches. On three cores those starved one another, and a joiner took no switch within a minute, so it now has 6 switches. Hashed placement under a change of members has not been run on real processes.
