# L-106. A coordinator with a full temporary folder never serves

**Open.** A coordinator that starts with a full or `noexec` temporary folder may never serve; the fix is untested.

## How it showed

Found by a model that tested the log and had not written it.

## Cause

Zstandard unpacked its native code there, and a class that fails to load never loads again.

## Fix

The store unpacks it in its own directory, beside RocksDB's.

## Test

None yet.

## Cost

None.
