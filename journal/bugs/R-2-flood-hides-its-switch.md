# R-2. A scan or a flood took the switch where it entered out of every answer

## How it showed

Found by an independent review of the merge, at `71beb445`.

Four to eight distinct counts matched a scan of 100,000 packets a second at one switch. The switch was connected, on time and within its uplink, but every answer of every
query had it as `missing`, and no revision followed. With IPv6, coordinators also closed its connection at each resend. This is also known as S-5.

## Cause

Coordinators limit what one switch's epoch is decoded into: its reports, words, decoding steps and frames. They took a switch that passed a limit for damaged. The limits assumed
that a report takes over two bytes, but a pair that several counts share takes well under one. The switch shed load by bytes alone, and did not know of them.

## Fix

The limits are unchanged, and are now in `Budgets`, where both ends read them. `FrameBuilder` counts the most words that each report can become, and `ReportWriter` keeps one account for
all four limits. `PairThrottle` samples less to stay within it, beginning with the counts that are beyond their envelope, and sums are not reported early beyond it. The answers state the wider bound.
Admission charges a report at least a byte of uplink for each word, so what it promises fits. [The limits](../../docs/reference/limits.md#reports) have the figures.

If shedding ever fails, the switch discards the rest and seals the epoch as partial, so it is never taken for damaged. `SheddingTest` forces that step.

## Test

`FloodAtOneSwitchTest`, `ScanAtOneSwitchTest` and the eight cases of `DecodingLimitsTest` fail without the fix and pass with it. The last uses the smallest quota that a coordinator
can have, both families, long keys, exact pairs and bursts, and checks that a count which the flood does not match stays `ok`. `OverbookingTest` checks the price.

The flood, the scan and the IPv6 scan were run again on real processes. No answer lacked the switch, no contribution was damaged and no connection was lost. The sums were `ok`,
and the flooded counts were `degraded` and listed the attackers.

## Cost

A switch now sends at most about 800,000 pairs of short IPv4 keys in an epoch for counts beyond their envelope, and a third as many of IPv6 addresses, whatever heap the coordinators have.
A flood just under the old limit is therefore measured more coarsely than before. A count of very few keys is priced higher. `wide` still admits 495 of the mix
(`lab study capacity --workload wide,seed=1 --epochs 1 --unchecked`), with the same figures in every phase. No format changes.
