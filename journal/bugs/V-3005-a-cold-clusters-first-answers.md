# V-3005. A cold cluster's first answers have a fifth of the switches, and one is late

**Open, and partly fixed.** Found by a model that ran 4,000 real switches and had not written the code.

The first epoch with the mix took 3,177 ms, and had 700 switches ([the run](../runs/real-fleet-of-0.2.0.md)). With a process for each switch it had 122.

Two of its causes were processor time. A switch in its own process interpreted most of its code, and took five to seven times a packed one's time in that epoch. And the coordinators first touched their report memory as they decoded.
A switch now has the quick compiler too, and a large fleet's coordinators touch two epochs' memory beforehand. [The measurements](../a-switch-by-itself.md) include the costs: 25 MB at each switch, and up to 2 MB for each switch at its aggregator.

`ChunkPoolTest.anUnusedPoolGrowsToWhatIsExpectedButNotBeyondAQuarterOfItsLimit` covers the reserve. The compilers' options have no test, since tests do not assert on speed. A first epoch still takes 615 to 755 ms of a core, so 100 switch processes on eight cores fall behind in it.

[With 4,000 real switches](../runs/real-fleet-on-one-schedule.md#waits) the first epoch then took 1,747 ms, and had 3,992. With all five coordinators and a recorded fleet on one machine it still takes 2.7 s, and lacked 48, 98 and 526 in three runs, where 0.2.0 lacked at most 60.
