# O-814. A sole voter's restore never began without the backup's switches

**Fixed.** Switches can be enrolled and retired before a restored cluster begins.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. The backup's only switch had since been replaced by one with another id.

## Cause

A sole voter begins only once it hears a switch's clock. The new switch was not enrolled, and enrolling waited for the cluster to begin.

## Fix

Both requests are taken before `Begin`, as of the rules' seventh edition, and the coordinator's message names them.

## Test and cost

`NewClusterTest.theFleetCanBeChangedBeforeTheClusterBegins`. No cost is known.
