# O-103. A dead name server freezes switches

**Fixed.**

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed in 7 and 5 epochs of 24. Revisions brought the switches in. Numeric addresses held.

## Cause

`TlsConnection.dial` left names to Netty, which looks them up on the event loop. On a switch that thread also counts. Only the log had threads of its own for lookups.

## Fix

Every dial goes through `HostNames`, which asks the system's resolver on other threads, one at a time for each host. If that fails or takes over 50 ms, the last address is used.
Netty's own DNS client was considered, but it ignores `nsswitch.conf`.

## Test

`HostNamesTest` holds a fake name server's answers back.

## Cost

Beside a slow name server, the first dial after a host has moved goes to its old address.
