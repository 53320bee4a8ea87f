# R-108. A switch that spelled its coordinator's address differently reconnected for ever

**Fixed.** A switch knows a coordinator by its certificate.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

The switches said `localhost`, and their only coordinator `127.0.0.1`. Three hundred switches lost 15,988 connections in 100 s.

## Cause

The switch took the two spellings for a home and a standby. A coordinator keeps one connection for each switch, so each ended the other.

## Fix

A route remembers the name that answered it. A configured address is not dialled while that coordinator is connected by another. Dropping the address altogether was rejected, since it is the last resort if the told one cannot be reached.

## Test

Both cases of `AddressAliasTest` fail without the fix.

## Cost

Such a switch still loses one connection at its start, by which it learns the name.
