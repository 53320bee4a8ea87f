# S-7. A burst of pairs just before the close was not shed

## How it showed

Found by an independent review of the switch and the bounds, at `71beb445`.

A million packets in the last 20 ms of an epoch put the switch's seal 2.1 s after the close, so it missed every first answer. In the last millisecond they overflowed the send buffer, and the epoch was never sealed.

## Cause

`PairThrottle` forecast the rest of the epoch as a recent rate times the time that was left. Near the close that is almost nothing, however large the backlog is.

## Fix

Pairs that come faster than two uplinks could send them are a burst, and a burst is taken to bring as much again, whatever time is left. The usual order of shedding then applies.
A burst can also turn to one count after another, which no forecast can follow. So from 35 kB beyond the limit every count's probability halves with each further 4 kB.

A second reader broke the first form of that rule, which began at 100 kB and spared no count. A turning burst over the last 1.2 to 2.5 s still put the seal up to 2.04 s after the close, since the pacer's window was
then already spent. And a count that the burst did not match was degraded in about one random flood in eight. Beyond the limit, pairs now leave in packs of 512, so that the throttle hears of them sooner. Counts inside their
envelope are spared the halvings until each has sent its share of 12 kB. A larger share would make the seal late.

That still degraded a bystander with steady traffic when the burst came early, for two reasons. Its share was charged 24 bytes for a pair that took about 3, and is now charged what its packs really take.
And the first flooded count took all the room that the epoch had left. Now the counts that are not beyond their envelope keep what is left of their reservations, as far as the uplink can send it before the close.
A burst beyond an envelope may take 35 kB of that room, and its probability then halves with each further 4 kB.

What remains is a flood whose parts *inside* the flooded counts' envelopes use the room up. Late in an epoch the reservations add up to more than the uplink can still carry, and the switch cannot know which counts will use theirs.
To spare the bystander it would have to degrade another count that is still inside its envelope. It would help in some cases to deny floods the 225 kB after the close too, but every storm would then lose accuracy, and that was not tried.

## Test

`BurstAtTheCloseTest` runs a real switch and pacer in virtual time. Six of its nine cases fail without the fix. With it, the seal left at most 1.06 s after the close in all nine.
They include 30 counts, IPv6, and a burst that turns to each count in its turn.
Three more cases have longer bursts, whose seals left after 1.88 to 2.02 s under the first rule. In 168 bursts of 0.3 to 3.4 s the latest now left after 1.30 s.
`SheddingTest` compares the answers with exact counts, and checks the count that is not matched. Its case `aBystanderIsAnsweredAsAskedThoughMostOfItsPairsFollowTheBurst` was marked as expected to fail, and now passes.
In 60 bursts over 1 to 30 counts, from 10 to 4,700 ms into the epoch, a steady bystander was `ok` in all, and at most 295 kB waited at the close.
A bystander that began only after the burst was degraded in 36 of 60, before the kept room was given a margin of a quarter. `aBystanderThatBeginsAfterALateBurstHasTurnedFromCountToCountIsAnsweredAsAsked` shows that, and is marked as expected to fail.
Counts that had sent nothing were at first not spared at all, which was [S-13](S-13-burst-degrades-a-quiet-count.md).

## Cost

The counts that a late burst matches are `degraded`, where the whole switch was missing. The second rule spares no count for long, so it can also degrade one that is inside its envelope.
An early burst beyond an envelope can no longer borrow the room of counts that turn out not to need it, so it is sampled less than it was.
`lab study storm --workload kestrel,seed=90417 --one-in 400` printed the same before and after.

## Closed

The halvings, the grace and the kept room are gone. A burst is now packed in bands, which are discarded unsent once its count has passed its envelope, so what it took inside the envelope comes back.
If that is not enough, nothing more is packed, and the packer's fixed sample drops the flooded counts' pairs first ([the design](../pair-bands.md)).
`aBystanderThatBeginsAfterALateBurstHasTurnedFromCountToCountIsAnsweredAsAsked` passes unchanged. Bursts that all stay inside their envelopes can still exceed what is left of an epoch's uplink, which is [Q-8](Q-8-other-shape-inside-the-envelope.md).
