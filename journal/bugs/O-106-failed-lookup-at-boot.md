# O-106. A failed lookup at boot leaves the service down

**Fixed.**

## How it showed

Found by a model that tested the operator's tools, and had not written them. Both programs exited with 2, which the shipped units never restart.

## Cause

`ApiConfig` and `ListenAddress` took a failed lookup for a bad configuration.

## Fix

It is an I/O error, so the process exits with 1 and is started again. `mitigate` and the coordinator's other ports do the same.

## Test

`CoordinatorConfigTest.aHostThatCannotBeLookedUpIsNoFaultOfTheFile` and `ListenAddressTest`.

## Cost

With a mistyped host, the service starts again every second, and says why each time.
