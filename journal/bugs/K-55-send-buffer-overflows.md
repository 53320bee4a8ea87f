# K-55. A busy switch drops its oldest epochs after ten seconds

**Open.** A switch that uses its whole uplink, and reaches no coordinator for over about 10 s, is missing from its oldest epochs for good.

## How it showed

Found by a model that listed the known bugs, by reading the guarantees.

## Cause

The send buffer is limited to 2.5 MB. Afterwards the backlog has only the uplink's spare room, so it could also outlast its epochs' 40 s.

## Fix

A backlog now keeps its epochs [unfinished](../finished-epochs.md), a listener's late epochs [wait for room](I-118-bunched-epochs.md), and a coordinator without a majority [takes reports](PF-5-nothing-sent-without-a-majority.md). The overflow in a cut remains, and is counted in `epochs_dropped_from_send_buffer`.

Two remedies were tried on the marked test, a cut of 25 s in a storm. Of the 21 epochs from the cut on:

| design | lost | only in a revision | in revision 0 |
| --- | ---: | ---: | ---: |
| drop the oldest, as now | 3 | 2 | 16 |
| open no epoch until the buffer has room for it | 0, but the last 2 had not come 90 s after the cut | 19 | 0 |
| shed load for the whole backlog once it passes 1.5 MB, inside the envelope too | 3 | 2 | 16 |

Waiting passes the marked test, but the switch does not catch up, so the busiest switch is then absent from every first answer. It also needs a source that keeps its records, which a capture is not.
Shedding changed nothing, since a backlog never takes an epoch below a floor, here about 440 kB. Those epochs already had an epsilon of 17 where 0.1 was asked. Neither was kept.

**No fix is possible within the budget.** An admitted set of queries may need 1.25 MB of reports an epoch to be `ok`. A switch has 2.5 MB for reports and 64,000 counters, whatever the length of the cut.
So from the third such epoch on it must forget what an `ok` answer needs, and in a long enough cut, what any answer needs: even each epoch's exact total takes room.

## Test

`OutagesTest.norInALongerOne` is marked as expected to fail. The test before it has a cut that the buffer bridges.

## Cost

None.
