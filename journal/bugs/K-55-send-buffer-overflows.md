# K-55. A busy switch drops its oldest epochs after ten seconds

**Fixed.** The send buffer overflows to [a spool on disk](../spool.md). The sections below were written before that, and their conclusion that no fix is possible was wrong.

## How it showed

Found by a model that listed the known bugs, by reading the guarantees.

## Cause

The send buffer is limited to 2.5 MB. Afterwards the backlog has only the uplink's spare room, so it could also outlast its epochs' 40 s.

## Fix

A backlog now keeps its epochs [unfinished](../finished-epochs.md), a listener's late epochs [wait for room](I-118-bunched-epochs.md), and a coordinator without a majority [takes reports](PF-5-nothing-sent-without-a-majority.md). The overflow in a cut remains, and is counted in `epochs_dropped_from_send_buffer`.

Four remedies were built, and tried on the marked test: a cut of 25 s, with traffic beyond the envelopes in four epochs of six.

| design | epochs lost | what else |
| --- | ---: | --- |
| drop the oldest epoch, as now | 3 | a distinct count's epsilon is 19 in the storm, where 0.1 was asked |
| open no epoch until the buffer has room for it | 0 | the switch is in none of the next 21 first answers, and does not catch up. A capture could not wait |
| give every count only the room that the backlog leaves, once that takes half of the buffer | 0 | two epochs inside the envelope have an epsilon of 27 |
| the same, only while the switch's whole traffic is beyond its envelope | 0 | an epsilon of up to 750, in a first answer too. Counts inside their own envelopes are degraded, so `PairThrottleTest` fails |
| only counts that have used up their envelope pay, down to 1% of the uplink | 3 | by then they have reported all that the envelope allows |

None was kept: each that saves the epochs breaks another promise.

**No fix is possible within the budget.** An admitted set of queries may need 1.25 MB of reports an epoch to be `ok`. A switch has 2.5 MB for reports and 64,000 counters, whatever the length of the cut.
So from the third such epoch on it must forget what an `ok` answer needs, and in a long enough cut, what any answer needs: even each epoch's exact total takes room.

The buffer takes 2.2 MB of the 2.5, and the rest is for reports that are being built. `SendBufferTest` holds it to a model that drops an epoch only when undelivered frames alone exceed that.
In [24 simulated outages](K-201-missing-at-an-outages-end.md), none of 6 s lost an epoch, and those of 12 s at most one.

The limit forces a loss, but not which. Dropping an epoch's pairs and keeping its sums would save the switch for more queries. That was not built: frames mix the two, and are named by their sequence.

## Test

`OutagesTest.aSwitchAtAFullUplinkLosesNoEpochInACut` lost three epochs in its cut of 25 s. `SpoolTest` has disks that fill, stall and damage a frame, and `SendBufferTest` holds the buffer to a model, with a spool and without.

## Cost

[The spool's page](../spool.md#cost) has it.
