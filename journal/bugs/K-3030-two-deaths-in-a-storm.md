# K-3030. When two of five coordinators die in a storm, that epoch can be late

**Open.** Found by a model that read the project's record and had not written the code. On [one schedule](../runs/real-fleet-on-one-schedule.md#waits), with real switches, that epoch took 3,089 ms and had 3,707 of them. Recorded storms in one site took 2.1 and 2.6 s.

In the simulation a storm's merge takes 1.3 s, in sites 90 ms apart. Deaths just before the close or 1 s after it then cost nothing. At 1.8 and 2.2 s the epoch takes 3,067 and 3,428 ms, and lacks two of eight switches.
A merge that loses a participant is begun anew, and a provisional merge that has the dead ones' switches is lost with them.

[An answer from each aggregator's first message](../answers-from-first-messages.md) was simulated for this, and would not be `ok`. A second merge that keeps the survivors' scans has not been tried.

`LargeEpochsTest.twoCoordinatorsThatDieInAStormCostNeitherTheDeadlineNorASwitch` is marked.
