# A-983. `mitigate withdraw` succeeded though the route stayed

**Fixed.** It names the alert that keeps the route, and fails unless `--rule` was given.

## How it showed

By the fix and its tests: two rules asked for one route under different keys, such as `192.0.2.1` and `192.0.2.1/32`. Withdrawing one key ended with 0, and the host was still dropped. This entry was written afterwards from the change, 45302349, which does not say who found it.

## Cause

A route stays for as long as any alert asks for it, and the command looked only at the alerts that it had decided on.

## Fix

Once its decisions have taken effect, the command looks for the same routes among those still announced. It does not withdraw the other alert, which may be another owner's.

## Test

Both tests of `RouteCommandsTest`.

## Cost

One more request for each withdrawal.
