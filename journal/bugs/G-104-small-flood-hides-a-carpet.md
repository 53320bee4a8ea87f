# G-104. A small flood on one host hid a large attack on its prefix

**Fixed.** An attack in another unit is bounded in the unit of the wider key.

## How it showed

Found by a model that stressed a cluster. One host had a SYN flood of 2 Mpps and a rule on packets. Its /20 then got 400 Gbps, with a rule on bytes at 40 Gbps. That alert was filed as indirect under the host, and the 400 Gbps got no incident, peak or follow-ups.

## Cause

`AttackGrouping` took an attack that was known only in another unit or window to be infinite, so it explained anything around it.

## Fix

`Attack.mostOf` converts it. A packet has from 20 to 1,500 bytes and brings at most one distinct value, and a shorter window's rate is carried over the longer one.
The largest IP packet, 65,535 bytes, would be a true bound, but makes 2 Mpps 1 Tbps and hides the attack as before. With 9,216 bytes it would still hide 180 Gbps. With 1,500, a flood of jumbo frames may get two incidents, which is the lesser harm.

A distinct count bounds no volume. It now explains only a wider alert that began within one window of its own.

The same hiding had a second path. A windowed alert that a small flood explained in its first epoch was taken for that flood's afterglow for ever. It now gets an incident once it outgrows a whole window of that flood's peak.

## Test

`OtherUnitsTest`.
