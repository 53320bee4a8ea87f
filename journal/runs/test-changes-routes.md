# Tests that changed with the rules for routes

All in `d5f34686`. [The design](../routes-match-the-query.md) has the reasons.

| test | change | why |
| --- | --- | --- |
| `MitigationIT` | The blackhole's query has the key `dst_ip`; Flowspec keeps `dst_ip, proto, src_port`. Both get `--announce`. Traffic, limits and assertions are the same | A blackhole for one port's traffic is now refused |
| `KilledMitigationIT` | It starts `mitigate` through the shared `Mitigate`, and its alert describes its traffic. Limits and assertions are the same | An alert without that gets no route |
| `RouteLeasesTest.refusesWhatTheAdministratorDidNotAllow` | Four refusals have other words. The row `proto=132;src_port=0` became `portZeroOfSctpDropsOnlyItsLaterFragments` | The filter's parser words them now. That key counts later fragments, which a rule can match |
| `RouteLeasesTest.aRouteStaysUntilItsLastAlertIsResolved` | Its two alerts differ by rule, not by protocol | A blackhole for one protocol is refused |
| `RouteLeasesTest`, expected routes | They no longer have a next hop or communities | The speaker adds those. `MitigationIT` checks the communities and `SharedSpeakerIT` a next hop, at a real GoBGP |
| `PayloadsTest.theLargestBatchIsWithinWhatMitigateReads` | Each alert has the longest description, and the limit is 6 MB, not 4 | It is the limit in `AlertPort`, which rose to hold them |
