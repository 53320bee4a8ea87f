# K-38. The hash secret outlives a certificate

**Fixed.** An expiry or `tls.revoked` changes the hash secret, and an expiry ends connections.

## How it showed

Known from a reading of the code and the journal. A model that tested the operator's tools then saw the secret stay after `tls.revoked`, and a switch contribute after its certificate had expired.

## Cause

Only a revocation in the log rotated the secret, and expiry closed no connection.

## Fix

A coordinator commits the revocations in its file. It also commits when its own and its switches' certificates expire, if that is within the two days for which their holders know the secrets. The first tick after that time is an exposure.
Watching connections at the moment of expiry would miss a holder who hangs up just before. `TlsConnection` closes when the peer's certificate expires.

## Test

`SecretRotationTest.anExpiryIsOneExposureOnceItsTimeHasCome` and `LinksTest.aCertificatesExpiryEndsAnOpenConnection`.

## Cost

Taking a serial number out of a coordinator's `tls.revoked` no longer undoes it. A connection that is older than a renewal is made again when the old certificate expires, and the secret changes then too.
