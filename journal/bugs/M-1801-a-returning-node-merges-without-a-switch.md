# M-1801: a coordinator that has just returned merges without a healthy switch

Fixed. No answer was wrong, and a revision had the switch half a second later.

Seed 6 of `SimulationTest.switchesWithFullUplinksStayInRevisionZeroThroughAFailover` showed it, after other changes had moved its timing.
A coordinator that had been cut off from everyone reached one of its two peers again. For an instant, 86 ms after a close, its view had itself and that peer, so it was the first of the view.
It had not heard of the third one's switch for seconds, took the epoch for complete, and its merge was the first to be committed.

Absent switches are awaited for 2 s after an outage. But that was measured by the steadiest member of the view, and the peer had never lost its majority.
Now a node whose own majority is that new also awaits every switch, while its view lacks an aggregator.
