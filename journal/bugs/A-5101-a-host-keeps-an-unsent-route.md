# A-5101. A host's flood kept the unsent route of an ended carpet

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. With the BGP session down, a carpet lasted 15 s, and a flood on one host of its /24 went on. The session returned, and the peer first got the /24 90 s after the carpet's end.

## Cause

The recall of [A-4504](A-4504-ended-flood-dropped-when-the-session-returns.md) waits until the key is no longer listed, which the host prevented. And `RouteEvidence` kept an old proof for any route that was reported, sent or not.

## Fix

An old proof keeps only a route that a peer was sent. Otherwise the key awaits approval a minute after its last proof, and that verdict is delivered at once. Both places ask `RouteWatch.wasNeverSent`.

## Test

`WideRoutesTest.aHostsFloodDoesNotKeepTheUnsentRouteOfAnEndedCarpet` failed before the fix. Its other cases keep a route that was sent, and one whose carpet goes on.

## Cost

Two lookups for each judged key. A session that returns within the minute still gets the route.
