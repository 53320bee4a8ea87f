# L-106. A coordinator with a full temporary folder never serves

**Fixed.**

## How it showed

Found by a model that tested the log and had not written it.

## Cause

Zstandard unpacked its native code there, and a class that fails to load never loads again.

## Fix

The store unpacks it in its own directory, beside RocksDB's.

## Test

`TemporaryFolderTest`. On real processes, two coordinators that restarted with a full folder rejoined.

## Cost

None.
