# O-5502: `upgrade finalize` shut out a standby collector of the old release

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** With a router's first collector upgraded and its standby on 0.2.0, `upgrade status` listed only the new build and finalize succeeded. The standby was then refused, and the first collector's next restart lost five epochs.

**Cause.** The census took one build for each switch, from its newest statistics. Those come from only one of a router's two collectors.

**Fix.** Each coordinator's heartbeat names its own sessions that agreed on an older wire version, first collectors and standbys apart. That is the very test by which finalize refuses them later. The census adds them, so the message names "the standby collector of switch 0". Naming only standbys was rejected by reasoning: where the two have different homes, the statistics of either may be the newest. A standby that is down at that moment is enrolled nowhere, and so cannot be named.

**Test.** `OutdatedCollectorsTest` and `UpgradesTest.finalizeNamesEachOldCollectorOfAPair`. The tester's script passes on real processes of both releases.

**Cost.** While old switches are connected, every second heartbeat has a set of them, which is about a kilobyte at 4,000 switches (reasoned). Otherwise nothing.
