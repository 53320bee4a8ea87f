# Sites, long round trips and slow switches

A model that had not written the code read it against the contract, and ran it at `0eac0bea` on six cores of a shared VM. No answer was wrong.

## On real processes

The `lab up` runs had six switches with IPFIX traces of their own. A script counted the truth, read each answer at every coordinator, and kept submitting and cancelling queries.

| run | result |
| --- | --- |
| `lab up`, 3 coordinators, 90 ms, a follower killed at a close and restarted | All answers were right and whole. The others had them within 650 ms. All 50 submissions got a 201. |
| `lab up`, 5 coordinators, 300, 150 and 150 ms, the middle site's leader killed at a close and restarted | All answers were right and whole, within 2,602 ms at the others. All 29 submissions got a 201. **The lead moved back,** 3.1 s after a close, and the next answer took under 700 ms. An earlier run showed two such moves, but was stopped before its answers were checked. |
| `lab chaos`, 5 coordinators, 300 ms, seed 8831 | **A one-way cut made one epoch late, at 5.1 s** ([PF-1903](../bugs/PF-1903-the-lead-goes-back-and-forth-in-an-excluded-site.md)). All else held. The longest wait was 2,129 ms without a fault, 2,468 with the leader killed, and 2,147 with a site lost. |
| the same, with a trial patch for that | **Failed too.** The cut's epoch took 3,458 ms and had 44% of the healthy switches. A leader killed 235 ms after a close, in a storm, left 32% in revision 0. Revisions had all. |

At 300 ms a calm epoch leaves under 900 ms to spare, so promise 2 does not hold reliably through a single fault near a close.

## In the simulation

Of new seeds from 5001, 1 of 200 failed in `SITES` and 3 of 120 in `FAR_SITES`. The same seeds fail without the two fixes below.
Three are [K-16](../bugs/K-16-time-budgets-exceeded.md#cuts-between-sites). In seed 5093 all coordinators restart while half of the switches are cut off. Answers then wait for the switches to confirm the time, and the checker does not excuse that. It was not traced further.

## By reading

Two bugs were fixed: [PF-1901](../bugs/PF-1901-switches-keep-the-first-round-trip.md) and [PF-1902](../bugs/PF-1902-a-slow-switch-that-moved-seemed-idle.md).

| change to a test or a checker | verdict |
| --- | --- |
| `Faults.noteIsolatedSite` | Sound. It applies only while two cuts overlap and share exactly one site. |
| the excuse for slow switches | It follows the contract, and never asks the product. The simulation times a seal when it is read, so delays on the way count against the switch. The scorecard weighs records, and not bytes and packets. |
| `TimeBudgetTest` | As strict up to the old limit of 120 ms. Its bound on a home's silence now follows from the formula, and no test had shown that switches use it. |
| `StatedFactsTest`, for G-231 | **Weaker,** as that bug's file says. A stale `sampling_rate` still scales `ok` answers wrongly on a switch's first start, or after its state is lost, until the first options. |

## Late epochs after a large site returns

With 4,000 recorded switches, the three epochs after a lost site's return took 2.5 to 3.1 s, and two lacked healthy switches. This was traced in the code alone, and none of these causes was measured.

1. `RevisionSafeguards.tick` has every later epoch copied whole, the open one too, while any epoch has waited for 10 s. That holds even if the old epoch has all its reports and only awaits its merge.
2. During a close, `SpareCopies.send` holds back only second copies. The backlog's copies across sites count as first ones, so they flow in both directions through the close, to the thread that also reads the seals.
3. A whole revision of a large epoch may begin up to 1,060 ms before a close. Its tasks yield to the first answers, but its messages share their connection.

Switches do send the open epoch ahead of their backlog. A patch for the first two passed the simulation's tests of sites, and was not kept, since it was not run under load.
