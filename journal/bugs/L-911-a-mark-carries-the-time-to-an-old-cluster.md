# L-911. Disks from before a resize went on at once if the switches were away

**Fixed.** A durability mark carries the proven time only to its own cluster, or to one that has just been founded.

## How it showed

Found on real processes by a model that tested the fix of [O-811](O-811-disks-from-before-a-resize.md) and had not written it. With the switches stopped, the old disks gave out an id again and changed an answer.

## Cause

The marks were the successor's, so they knew of no commit that the old log lacked. They still proved the time to it, so it waited for no switch.

## Fix

A node forgot that time when it found another cluster's log on its disk, unless that log was new. [L-962](L-962-wiped-non-voter-gives-an-old-log-the-time.md) has since widened the rule.

## Test and cost

`CarriedTimeTest`. Such disks wait for the switches, as after a power cut.
