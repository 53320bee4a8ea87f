# O-4303: Changing the voters deleted reports that the coordinators had saved

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Switches restarted during the planned stop. Two of six were then in no revision of three epochs that they had delivered, and that the coordinators had saved.

**Cause.** `coordinator join` always deleted `reports/`. That is right after a forced start, whose plan may differ, and wrong after a resize. The command knows only an id, so it cannot tell which it is.

**Fix.** The folder names its cluster, by an empty file `cluster-ID`. Once a coordinator has caught up, it keeps the reports if that is its cluster or one that it carries on from, which is the rule that switches follow. The id was first the file's content, but then one bad bit would have cost all saved reports. A folder of 0.2.0 has no name, so `join` still deletes that.

The last two or three epochs before a stop are only in the coordinators' memory, as the tester noted. A restarted switch [has them too](K-3001-a-restart-loses-undelivered-reports.md), but took them for another cluster's, since a resize changes the id. It now sends them to a cluster that carries on from theirs (`ReportHandoverTest.reportsAreSentToAClusterThatCarriesOnFromTheirs`).

**Test.** `ReportFilesTest.reportsPassToAClusterThatCarriesOnFromTheirsAndToNoOther` and `CoordinatorTest.anOrderToJoinLeavesTheSavedReportsIfTheyNameTheirCluster`.

**Cost.** One empty file and its syncs, at a disk's first start in a cluster.

**Runs.** The tester's script failed before the fix and passed after it. Its control was not run again. The machine was shared, with load averages over 100.

With the switch's part, the script passed once more while it also demanded an epoch that no coordinator had saved.
