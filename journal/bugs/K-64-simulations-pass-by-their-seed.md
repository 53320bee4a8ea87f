# K-64. Simulations pass by their seed

**Fixed in the simulation; real logs were not tried again.** If the leader froze while all coordinators stood still half of the time, an answer could be late: 2 of 30 real failovers took 2.6 and 2.9 s, and one simulated run in a hundred was up to 0.3 s late.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

`ShortOfProcessorsTest.aLeaderThatIsLostAmidStallsIsReplaced` has only seed 7. Of seeds 1 to 23, its frozen leader costs the deadline in 9. In seed 23, two epochs were published 13 and 11 s after their closes.

## Cause

The test asserts of one seed what held only in some. Traces of the others showed five causes. Three were in the simulation's model of the log, which was far slower than the log itself:

- Any voter's pause of 150 ms began an election anew. With two voters left, elections took up to 8 s. Three real logs under the same stalls, by `SIGSTOP`, committed 0.3 to 1.2 s after their leader froze (15 runs, without patience).
- A process could win an election while it stood still, and was then deposed for that.
- An entry reached a follower only if both ran at the same instant. A real one reads its socket when it wakes.

Two were the product's:

- A coordinator that stalled forgot all of a peer's silence. So amid stalls it took a frozen peer for reachable, for 5 s in seed 23.
- The log's patience with a lost leader lasted about 3 s, and each failed election earned that leader another 990 ms of it.

## Fix

In the model, a stall holds an election up, a winner must be running, and a follower that has stalled for under 750 ms is sent entries.

Only the stalls themselves are now taken off a peer's silence (`Peer.excuseStall`). Patience ends once the leader has been unheard for 990 ms.

| late runs, of seeds 1 to 100 | frozen leader | killed leader | stalls of up to 600 ms alone |
| --- | ---: | ---: | ---: |
| before | 28 | 25 | 27 |
| only the model's elections held up | 1 | 0 | not run |
| everything | 0 | 0 | 3 |

So nearly all of the gain is the model's. On real logs, the shorter patience took the failovers of over 2.4 s from 4 of 30 to 2 of 30, which may be chance.
Giving each round of votes 990 ms more was built too, and not kept: the median went from 508 to 434 ms in 15 runs each, within their spread.

Four of seeds 101 to 400 are still late, by 5 to 225 ms. A frozen coordinator keeps its switches for 2.25 s, so the answer is proposed at the last resort, whose commit is allowed one stall and can meet three. That is [R-10](R-10-cold-switches-starve-coordinators.md).

## Test

`ShortOfProcessorsTest.aLeaderThatIsKilledAmidStallsCostsNoDeadline` has 40 seeds, and was part of a marked test. `aLeaderThatIsLostAmidStallsIsReplaced` no longer excuses a killed leader's epoch. `PutBackPeerTest.aFrozenOneIsNoticedThoughItsPeersKeepStalling` has the silence.
`aLeaderThatFreezesAmidStallsIsReplacedInTimeInEverySeed` has 1,000 seeds.

## Cost

None.

## With the standing merge and one change for a pause

At `fa4f70af`, none of seeds 1 to 100 is late after a frozen leader, and neither are the four that were: 135, 143, 222 and 237. The shorter merge and [the view's changes](../one-change-for-a-pause.md) were not measured apart.
A little earlier, on top of `469d242f`, the marked test still found a late seed among its thousand. So it stays open. Real logs were not tried again.

## With one schedule, and dismissal

At `b4a5a87b` none of the 1,000 seeds is late, so the test is no longer marked. A frozen coordinator is now [dismissed](../suspicion.md) after about 1.2 s of an overload, where it kept its switches for 2.25 s after leaving the view.
That and [the one schedule](../one-schedule.md) were not measured apart. The test took 12 minutes on one busy core, so its seeds now run side by side.
