# L-310. One bad bit in the file `revoked` revoked another serial number

**Fixed.** Each line has a checksum.

## How it showed, and its cause

Found by a model that listed the files of a data directory. This one was bare hexadecimal, so damage passed for a revocation, which polls then spread.

## Fix, test and cost

A bad line is logged and dropped, and the log and the other coordinators supply what it held. `RevokedSerialsTest` flips every bit. A file of an earlier release gets its checksums with the next revocation.
