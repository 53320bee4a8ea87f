# O-4306: Two disks that could not be read made the switches drop their reports

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two of three coordinators' disks gave EIO for 15 s. Every switch then lacked an epoch in every revision, and counted a `cluster_changes`, though the cluster's id never changed.

**Cause.** A log that cannot be read counts as lost, and then names no cluster. The report path passed that empty id on in its greetings. The two nodes' greetings were equal, so they formed a view and served. After 5 s each switch took the empty id for another cluster, and dropped its plan and its reports.

**Fix.** `PeerMesh` keeps the greeting of the cluster whose catalog and reports it holds, so such a node is like any other that is out of touch with the log. A switch never moves to an empty id, which matters while coordinators of 0.2.0 run. The tester proposed that such a node stop serving. That was not tried: it can still take reports, as it does with a read-only disk.

**Test.** `RestartWithoutMajorityTest.aNodeWhoseLogBecomesUnreadableStillNamesItsClusterToSwitches` and `ClusterChoiceTest.aSwitchNeverLeavesItsClusterForCoordinatorsThatNameNone`.

**Cost.** None.

**Runs.** The tester's script, with one fault, failed before the fix and passed after it. Its control was not run again. The machine was shared, with load averages over 100.
