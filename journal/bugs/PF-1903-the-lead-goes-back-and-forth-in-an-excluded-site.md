# PF-1903. Two coordinators of an excluded site pass the lead back and forth

**Open.** A cut between the leader's site and one other can make an answer late. The exchange of the lead is fixed. What is left is the time that a second merge takes.

## How it showed

Found by a model that had not written the code, with `lab chaos --sites 3 --round-trip-ms 300 --coordinators 5 --seed 8831 --kinds kill-leader,lose-site,cut-sites-one-way --queries 100`.
One one-way cut began 126 ms after a close, and that epoch's answers were read after 4.9 to 5.1 s. They were right. The leader's site gave up the lead four times in 4.3 s.
`lab sim --scenario FAR_SITES --seeds 5068 --trace` shows the same exchange at 15.620 and 15.726.

## Cause

A leader that is out of the view hands over to the follower with the newest log. That is its neighbour, which the same cut has put out of the view, and which hands back. Each turn costs an election across sites, and nothing is committed meanwhile.

## What was tried

`ReportNode.adviseLog` named a reachable, working voter in another site as the successor. In the simulated seed the lead then moved once.
On real processes the same seed had one hand-over, and still failed: that epoch took 3,458 ms, and lacked healthy switches. The killed leader's epoch then had only 32% of the switches, where the first run had all.
It was not kept. A named transfer has a longer timeout than a resignation, and no fallback, which may slow the loss of a whole site.

## Fix

A leader now [hands over only once it is dismissed](../suspicion.md). It names a voter in the view if it reaches another that is not, and otherwise resigns as before. So a lossy leader and a lost site keep the quicker way.
At a round trip of 300 ms the hand-over comes up to 210 ms later.

## Test

`SuspicionTest.theLeadLeavesASiteThatIsOutOfTheViewInOneStep` had two changes of leader in two of its seven runs, and now has at most one. At `a666d43f`, `lab sim --scenario FAR_SITES --kinds KILL_A_THIRD,CUT_FROM_PEERS --seeds 1-300` fails one seed, 27, in a like way: two coordinators are cut off within 130 ms of a close, and a first answer lacks two healthy switches. That seed passed at `ef18d310`, and its cause was not traced.

## What is left

The real run was repeated at `db866813`, at a load of 10 to 40. The lead moved once, and every first answer had every switch. The cut's epoch was first read after 2,856 ms, and at two coordinators after 3,156 and 3,539.
The view first left out the site that was not heard, and 180 ms later the deaf one, since a tie goes against whoever complains of nothing. So the lead had moved for nothing.

We let a tie spare the log's leader. In 54 simulated one-way cuts at 280 ms, late epochs fell from three to one, but those that lacked switches rose from five to seven. It was not kept.
Noticing takes 540 ms there, a merge 880 and a commit 630. So a cut from about 500 ms after the close leaves only the last resort, whoever leads.

`SuspicionTest.aOneWayCutFromTheLeadersSiteCostsNoDeadlineOverLongRoundTrips` is marked.
