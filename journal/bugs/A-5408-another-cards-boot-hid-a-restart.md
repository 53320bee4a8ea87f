# A-5408. Another card's boot hid a restart

## How it showed

Found by a model that tested the fixes and had not written them, with scripted routers and real processes. Of two cards in one domain, one restarted with its addresses in the other order, and its template was lost. The other card spoke next. `ok` answers then listed a source as a destination.

## Cause

Any stated boot ended `StatedBoots`' suspicion after a gap, so the new boot passed for a clock that was set.

The unit test showed a second cause. `FlowSequence.maySkip` accepted every way of counting, even those that the stream had ruled out. So the loss of one record after a message with one template was no gap.

## Fix

Each boot is under suspicion until it is itself stated again, and a new boot is a restart while any is. `maySkip` goes by the believed ways, as `followsRecords` does.

## Test

`RouterSamplersTest.anotherCardsBootHidesNoRestart`, with and without the restart. On real processes the tester's router and its control were both `missing`, in one run.

## Cost

A boot that is never stated again is suspect after each later gap. The next new card then costs a round of templates.
