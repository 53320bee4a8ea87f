# A-945. A route was withdrawn in mid-flood when a router became over 40 s late

**Fixed** with [A-944](A-944-slower-router-is-called-degraded.md).

## How it showed

Found on real processes by a model that tested the connectors and had not written them. A flood entered at a router and at another switch, where it ended. The router's delay grew from 22 to 77 s, and the route was gone for 97 s. A pause of its switch for 20 s cost 27 s.

## Cause

The first epoch without the router was final after 40 s. It still listed the key, so the router was neither awaited nor suspected when the key went.

## Fix

The rule waits 100 s for such a router, which is as long as a revision can take.

## Test

That of A-944.

## Cost

That of A-944.
