# K-38. The hash secret outlives a certificate

**Open.** A certificate that expires or is refused by `tls.revoked` changes no hash secret, and an expired one keeps its open connections.

## How it showed

Known from a reading of the code and the journal. A model that tested the operator's tools then saw the secret stay after `tls.revoked`, and a switch contribute after its certificate had expired.

## Cause

By a reading: only a revocation in the log rotates the secret, and expiry closes no connection.

## Fix

None has been tried. Proposed: rotate the secret in both cases, and close connections at expiry.

## Test

None in the project yet.
