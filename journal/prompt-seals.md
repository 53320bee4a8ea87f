# Prompt seals in a storm

**Outcome.** In a tenfold storm the busiest switches of `kestrel` seal 185 to 435 ms after the close, where they took 895 to 960. The early reports of the first 500 ms remain.

Figures are from single runs in virtual time, with seed 7: the two or three busiest switches beside a sample of 5 to 20, and a model of the pacer. No coordinator ran, so they do not show the wait or the fleet's share `ok`.

## The problem

Pairs beyond their envelope planned to have left by the close, and sums to leave within 1.06 s of it. But the pacer is a sliding window. Pairs that left in the last second kept 220 kB of sums waiting for that whole second.

## What was done

Traffic beyond its envelope now plans for all reports, closing sums included, to leave a third of a second after the close. At the close, `SlidingUplink` says what the window really lets through by then.
An even drain would allow 64 kB, and degrade sums that a switch with an idle last second sends at once. Sums always keep half of the close.
The busiest switch degraded 26 to 41 sums in the first epoch, where it had degraded 90 to 108. In `botnet` none was degraded, and every seal left at once.

## What failed

The first tuning of a storm lowers an absolute threshold's budget below what is spent. An early report then ends its sampling, and it has nothing to begin again with, so 220 to 410 kB leave by 500 ms.
Lending it a tenth of its budget at the close changed that from 240 kB to 229, since the envelope's budget was spent too. Until the envelope is passed, nothing more may be spent. Those bytes no longer delay a seal, but coordinators must decode them.
A degraded sum's bound can still be 400 times too wide, which was not traced.
