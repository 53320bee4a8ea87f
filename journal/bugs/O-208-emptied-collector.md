# O-208. A collector that lost its last router kept its files

**Fixed.** `fleet apply` empties that folder, and says to stop the collector.

## How it showed

Found by a model that tested the operator's tools and had not written them. After a move, the files of two collectors named one switch, and the output mentioned only the new one.

## Cause

Only the collectors that the file named were visited.

## Fix

`CollectorFolders.emptyUnused` deletes the others' keys and configuration, unless the file has no column of collectors.

## Test

`ReconfiguredCollectorIT`.

## Cost

None.
