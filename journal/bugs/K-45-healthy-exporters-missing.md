# K-45. Some healthy exporters are always missing

**Open.** Exporters that give times in whole seconds, number their templates, or share a source id with nearby sequence numbers stay `missing`.

## How it showed

Found by a model that reviewed the project's record and code. With scripted copies of publicly reported exporters.

## Cause

Each looks like a fault.

## Fix

Records of ARP are now skipped. The rest was not tried.

## Test

`VendorRecordsTest`, where only whole seconds have a marked test. The case was not confirmed on real processes after the change.

## Cost

None.
