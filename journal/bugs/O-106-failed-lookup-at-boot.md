# O-106. A failed lookup at boot leaves the service down

**Open.** A process whose listening address is a host name exits for good if no name server answers when it starts.

## How it showed

Found by a model that tested the operator's tools, and had not written them. Both programs exited with 2, which the shipped units never restart.

## Cause

By a reading: `ApiConfig.read` and `SwitchProcess.open` take a failed lookup for a bad configuration.

## Fix

None has been tried. Proposed: exit with 1, as for an address that cannot be bound yet.

## Test

None in the project yet.
