# The short merge

## The problem

In three sites 90 ms apart, an answer took 14 one-way trips: seal, holding, request, declarations, scans, sketches, candidates, counts, totals, proposal, append, acknowledgement, commit notice and stream. Seven of them only told one aggregator what another already knew, or could have guessed.
A prototype showed that six are enough. It skipped windows, and no test suite had been run on it.

## The standing request

The first aggregator requests the merge 400 ms before the close, and each participant begins when its own awaited switches are whole. The question was who decides which participant counts a switch.

| option | verdict |
| --- | --- |
| Each participant counts whatever it has at home | A switch that moves can be whole at two, and would be counted twice. The assembler could exclude it, but then needs a second round, and a new rule on the way to every answer. Not built. |
| The shares of the last epoch, as in the prototype | Wrong for a whole epoch after any move, and there are none after a failure. Not built. |
| Shares by the homes that heartbeats name anyway | Built. It also works after the close: when a view has lost a member, the next merge stands as soon as every switch has a new home. |

The initiator stays the one owner of giving up. It releases the merge at the cutoff, and withdraws it if a switch has come to another participant or has newly become expected. A merge that is never released needs all its awaited switches, so it gives whole answers or none.
After the close each view gets one standing request, since switches that come and go would otherwise start the work again and again.

Three details were not in the prototype:

- A participant waits for its own clock to pass the close, since switches with fast clocks seal early.
- It holds no rows until it begins. Holding them would stop the sorting that a straggler's home does while it waits.
- The news of a spare copy can overtake that of the same report at its home, which looks like a move. So the initiator waits one heartbeat before it withdraws. A unit test showed this order by chance.

Messages that overtake the request are now kept until it comes, so declarations no longer repeat it twelve times.

## Sketches on a guess

A sketch needs a shape, a cutoff and a sampling level, which the assembler computes from all declarations. Participants now use the shape and cutoff that suited the last epoch, and their own level, which is never above the merge's. A full bucket counts as unbounded, so the sketch is an upper bound for any cutoff.

The prototype counted every bucket of a scan that nobody had guessed. That was not taken over, for two reasons. A new large query would send all its rows. And it is the sketch that brings back rows which were set aside at a higher level, so counting without one could miss pairs. We found that by reading, and did not reproduce it.
Here a scan without a suitable guess is sketched again, in shards of its own. A revision is the case with no guess at all.

A first form forgot old guesses only where they were used, at the initiator. `GrowthTest` caught the others growing.

## Reducing in the leader's site

Participants outside the site of the log's leader get a weight of 0, so scans, totals and proposals stay inside that site. If it has no participant, or there is no leader, the site with the most switches reduces, which costs one trip and not three.
Two coordinators may then assemble all twelve groups, so 16 proposals may be in flight and not 4. That was not measured by itself.
The price is that one site does all the reducing, and takes in all counts.

## What each step gained

One build chose the steps by the epoch's number modulo 4, so the four variants took turns within each run. Each row adds one step to the row above. A wait is until an epoch's last answer was read, in ms.

| | simulation, coordinators 0 ms apart | the same, 90 ms apart | trips by that difference | real processes: median (range) |
| --- | ---: | ---: | ---: | ---: |
| requested after the last seal | 308 | 777 | 10.4 | 1,164 (1,116 to 1,430) |
| the standing request | 294 | 681 | 8.6 | 1,098 (731 to 1,456) |
| sketches on a guess | 267 | 565 | 6.6 | 897 (676 to 1,132) |
| the leader's site reduces | 260 | 535 | 6.1 | 705 (624 to 754) |

The simulation's figures are means of 24 epochs of `SITES`, with seeds 921 to 928. Its tasks take up to 40 ms at random, which hides part of a trip, and its trips include the commit's.
The real run was `lab bench --profile kestrel,switches=1000 --recorded --smooth --sites 3 --round-trip-ms 90 --coordinators 5 --epochs 20` on a recording of seed 1, which had 408 queries. It has six epochs of each variant, one of them in the warm-up. TCP's slow start was as the kernel has it, and the 32-core machine had a load of about 70 from other work.
Every answer had every switch and equalled the recording's. In all twelve epochs with guesses, no scan was sketched again.

So the target of 500 ms was missed by 200 ms there. In a typical epoch of the last row, the last aggregator began at 83 ms and had decoded at 144. The totals were in at 440, the answers committed at 597, and read at 708.
Six trips are 270 ms of that. From the declarations' arrival to the totals took 170 to 260 ms, of which 90 are trips.

On a quiet machine, with 4,000 switches, three coordinators and eight calm epochs, all three steps together gave these medians and worst waits. They were not alternated with the old code.

| | median | worst |
| --- | ---: | ---: |
| one site | 234 | 309 |
| three sites, CUBIC with no slow start after idle | 447 | 490 |
| the same with BBR | 527 | 802 |
| three sites, BBR on a stock kernel | 797 | 1,213 |

One site misses its target of 180 ms. It has no trips to save, so what is left there is work.

## A storm

`lab bench storm-up --profile kestrel,switches=1000 --recorded --smooth --fault kill-two` passed once in one site, at a load of 50 to 80. Every measured epoch had every switch. The epoch of the kill was read at 1,551 ms and the others at 656 to 1,522, so the target of 1 s was missed there.

- After the kill, the second merge stood at 715 ms, when the last switch had its new home.
- All twelve groups were sketched again in four epochs of the storm's twelve, beginning with its first. In each of the other eight, one group was. We did not find out which test of `ScanGuesses.suits` that scan fails. Across sites it would cost every storm epoch two trips.
- The first epoch of the warm-up had only 80% of the switches, and some answers of the last resort. Its cold merge had not ended after 2.1 s, when one coordinator was late for a moment and a second merge began without it. That epoch was small, so [the rule for flapping views](#a-view-that-flaps) did not apply.

The three steps added 1,016 lines to the product and removed 291.

## Coupons ahead of the close: not built

The prototype gained 4 ms by it on links with room, and 400 ms only under BBR, whose probing shrinks the window. It needs a reducer to hold parts across the close, and a second way for counts to arrive. We did not measure it again. It may yet pay on lossy links, where the 41 MB of counts made CUBIC take 2.7 to 9 s at one packet lost in 10,000.

## Provisional merges: not quite needless

We deleted them in `02b01bb5`, and three fault tests failed. In each, one switch forces the cutoff, and the workers are so slow that a merge from the cutoff misses the last resort. With tasks of 150 ms, revision 0 then had 20 switches of 60, and not 59.

With guessed sketches, the two tests with tasks of 150 ms pass without any provisional merge. The third, whose tasks take up to 340 ms, still does not. A merge has six tasks in a row, and only answers that were made before the cutoff can be on time then.
So one provisional merge stays, in small epochs. Large epochs have none, since that is where a second merge starves the first. The second turn, and its exception for paced links, are gone.

## A view that flaps

A pause of over 280 ms puts a coordinator out of the view for 5 s, though it goes on with its part of the merge. The scheduler then started a second merge at the cutoff, without that coordinator's switches. It competed with the first, and if it won, its partial answers needed a revision.
A large epoch now starts no second merge while the first one's participants all hear each other. `LargeEpochTest` counted two merges without that, and one with it.
It covers a merge that has all its switches. A pause before the last seal still moves that coordinator's switches, and the epoch waits for them to send again.
The cost is that a participant which goes silent in mid-merge, without closing its sockets, is replaced after 750 ms and not 280, in large epochs only.

## A guess that died with its query

With real switches and churn, 47 of 66 calm epochs had a second round of sketches. We had blamed new queries, and a log of every unsuited scan showed none of those. All were old queries on shared measurements.
A scan is named by the first of the queries that share it, and guesses were kept by that name. So each cancel of a measurement's oldest query lost its guess, and churn cancels the oldest. In the other cases a query with a far lower or higher threshold had come or gone, which moved the cutoff sevenfold.
`ScanGuesses.followPlan` now hands the guess to the next query, and makes one up when the lowest threshold has changed by more than twice. A query that joins a scan no longer gets a sketch of its own, which nobody read.
