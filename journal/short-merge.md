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

## Provisional merges: not quite needless

We deleted them in the commit "Request an epoch's merge before its close", and three fault tests failed. In each, one switch forces the cutoff, and the workers are so slow that a merge from the cutoff misses the last resort. With tasks of 150 ms, revision 0 then had 20 switches of 60, and not 59.

With guessed sketches, the two tests with tasks of 150 ms pass without any provisional merge. The third, whose tasks take up to 340 ms, still does not. A merge has six tasks in a row, and only answers that were made before the cutoff can be on time then.
So one provisional merge stays, in small epochs. Large epochs have none, since that is where a second merge starves the first. The second turn, and its exception for paced links, are gone.

## A view that flaps

A pause of over 280 ms puts a coordinator out of the view for 5 s, though it goes on with its part of the merge. The scheduler then started a second merge at the cutoff, without that coordinator's switches. It competed with the first, and if it won, its partial answers needed a revision.
A large epoch now starts no second merge while the first one's participants all hear each other. `LargeEpochTest` counted two merges without that, and one with it.
The cost is that a participant which goes silent in mid-merge, without closing its sockets, is replaced after 750 ms and not 280, in large epochs only.
