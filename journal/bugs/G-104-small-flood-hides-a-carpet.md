# G-104. A small flood on one host hid a large attack on its prefix

**Fixed.** An attack in another unit is bounded in the unit of the wider key.

## How it showed

Found by a model that stressed a cluster. One host had a SYN flood of 2 Mpps and a rule on packets. Its /20 then got 400 Gbps, with a rule on bytes at 40 Gbps. That alert was filed as indirect under the host, and the 400 Gbps got no incident, peak or follow-ups.

## Cause

`AttackGrouping` took an attack that was known only in another unit or window to be infinite, so it explained anything around it.

## Fix

`Sighting.mostExplainedBy` converts it. A packet has from 20 to 1,500 bytes and brings at most one distinct value, and a shorter window's rate is carried over the longer one.
The largest IP packet, 65,535 bytes, would be a true bound, but makes 2 Mpps 1 Tbps and hides the attack as before. With 9,216 bytes it would still hide 180 Gbps. With 1,500, a flood of jumbo frames may get two incidents, which is the lesser harm.

A distinct count bounds no volume, so it explains no alert on bytes or packets. The first fix let it explain a wider alert that began within one window of its own.
That kept one flood on one host in one incident, but 400 Gbps that began together with a small scan still got no peak or follow-ups. The answers cannot tell those two cases apart, and a second incident is the lesser harm.
A rule on the host's bytes or packets bounds its volume, and makes them one again. Dropping the comparison of start times also removed the code for it.

The same hiding had a second path. A windowed alert that a small flood explained in its first epoch was taken for that flood's afterglow for ever. It now gets an incident once it outgrows a whole window of that flood's peak.
The first fix of this path missed a flood that is known only by a distinct count, or by a query with more fields in its key. Both paths now ask `Sighting.mostExplainedBy`.

## Test

`OtherUnitsTest`.
