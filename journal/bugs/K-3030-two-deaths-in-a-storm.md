# K-3030. When two of five coordinators die in a storm, that epoch can be late

**Open.** Found by a model that read the project's record and had not written the code. On [one schedule](../runs/real-fleet-on-one-schedule.md#waits), with real switches, that epoch took 3,089 ms and had 3,707 of them. Recorded storms in one site took 2.1 and 2.6 s.

In the simulation a storm's merge takes 1.3 s, in sites 90 ms apart. Deaths just before the close or 1 s after it then cost nothing. At 1.8 and 2.2 s the epoch takes 3,067 and 3,428 ms, and lacks two of eight switches.
A merge that loses a participant is begun anew, and a provisional merge that has the dead ones' switches is lost with them.

[An answer from each aggregator's first message](../answers-from-first-messages.md) was simulated for this, and would not be `ok`. A second merge that keeps the survivors' scans has not been tried.

`LargeEpochsTest.twoCoordinatorsThatDieInAStormCostNeitherTheDeadlineNorASwitch` is marked.

**Narrowed for deaths at a close.** In three of eight [recorded storms](../runs/twelve-storms-with-two-killed.md) that epoch lacked 3 to 39% of the switches. Where that was traced, the provisional merge began while the moved ones were arriving. It now allows for the failover, which costs it 280 ms of margin.
`LargeEpochsTest.switchesThatALossAtTheCloseDelaysAreInTheProvisionalMerge` fails without that. Three of four storms with it still failed, on a busier host: one by 13 switches, one with a merge of 2.8 s, and one with a wait of 4.8 s after the victims' return.
