# Testing with an unhealthy fleet

## The problem

Nearly every test had a whole fleet and ample memory. There an epoch is finished as soon as its answers are out. One dead or lagging switch keeps every epoch open instead, and a run with 4,000 real switches then lost reports that no test had seen lost.
These checks were written by a model that was not changing the product, from the testers' accounts of the bugs.

## The simulation

`UNHEALTHY_FLEET` has nine switches in three sites. One dies, one seals a minute late, and six send padding at 12 to 80% of their uplinks. A pool is 20 times the fleet's reports of one epoch, about 39 MB, and is three quarters full with no fault, as the customer's was.
No fault excuses a report. A run goes on until `first_revisable_epoch` has passed its last fault, and for a minute more.

At `eb42b7bc`, with seed 1 of `UnhealthyFleetTest`:

| bug | fleet | fault | epochs that lost a report |
| --- | --- | --- | ---: |
| F-3502 | one dead, small pool | a switch at 80% is cut off for 27 s | 5 |
| F-3503 | whole, small pool | full disks for 200 s | 18 |
| F-3504 | one dead, small pool | an outage of 170 s | 30 |
| its control | whole, ample pool | the same | 0 |
| R-3101 | whole | two cuts of 27 s, 7 s apart | 3 |
| R-3102 | one lagging | it is cut off for 28 s | 4 |
| R-3103 | whole | a site is cut off for 60 s, is back for 1 s, and is cut off for 20 s | 8 |
| R-3104 | one lagging | its site is cut off for 60 s | 4 |
| L-3705 | whole | most voters' clocks are slow for 30 s | 6 |
| L-3706 | whole | all voters are suspended for 70 s | 7 |
| K-3015 | whole | a cut of 60 s | 4 |
| V-3001 | one is a minute behind in measuring | none to speak of | 32 |

The counts of F-3502 to F-3504, R-3104, L-3705 and L-3706 are from before the padding switches sent statistics. Their tests still failed afterwards.

## What went wrong on the way

- **Four bugs did not show at first.** Padding switches sent no statistics, so coordinators took each for a collector that might wait for exports, and kept every epoch for 100 s, not 40. They now send empty ones, in this scenario only, so that other seeds keep their meaning.
- **Fifteen switches and often five coordinators took over 30 s a seed.** The profile was flat, with half of it in the coordinators' ticks. With nine switches, and five coordinators in one seed of eight, virtual time runs 35 to 60 times as fast as real time, on a busy machine.
- **F-3501 and F-3505 did not show.** Outages of 290 and 340 s, with uplinks from 5 to 60% full, lost reports but left current answers whole. The testers needed 121 switches that resent together, and nine probably cannot fill a pool quickly enough. A paused coordinator also got switches back beside a narrowed one; why was not traced. Their tests stand as guards that have never failed.

## Real processes

`--unhealthy` gives `lab chaos` and `lab bench` a switch that never starts, one that lags by a minute and says so, and heaps of 4 MB for each switch under the standard mix, which is the customer's ratio.

- A heap has at least 256 MB, so the pool of a small fleet holds far more than 20 epochs: the runs in CI held 12 MB of 128. They test the dead and the lagging switch, and only the simulation and full-size runs test a full pool.
- The dead switch was never heard, which may be easier for the product than one that died. The simulation has the other kind.
- Memory is flat if the most that a coordinator held in the last 30 s is within a quarter, and 8 MB, of the 30 s before. That sees every epoch staying in a short run, but not a slow leak, nor a pool that is already full. A full pool shows in the other checks.
