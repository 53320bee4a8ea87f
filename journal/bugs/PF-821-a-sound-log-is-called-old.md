# PF-821. After a plain power cut, coordinators called their own log old

**Fixed.** A receipt is held against what a coordinator has applied, and only its last command counts.

## How it showed

Found on real processes by a model that tested the core and had not written it. All rebooted on their own disks, and two switches of three came 25 s late. One to three coordinators then waited for an operator.

## Cause

A new leader gave out a receipt for its term's first entry, which is no command. Followers held it against their durability marks, which they raise only for commands, and no command is saved while the time is unproven.

## Fix

`Trail.lacks` decides it. The trail passes every entry, on every node.

## Test and cost

`TrailTest.aNewLeadersFirstEntryIsNoSignOfAnOldLog`. No cost is known.
