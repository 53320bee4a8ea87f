# K-8. A viewer left minutes of work behind, and alerts and routes can be wrong

**Open.** Answers that lack the very switch where an attack enters count towards resolving its alert, so a route can be withdrawn in mid-attack. A `mitigate` process that is killed and never restarted leaves its routes in place.

## How it showed

This was found by reading. Pipelined requests for a large prefix list were served after their sender had gone. In a test, an alert was resolved 100 s after the only switch that saw its key went away.

## Cause

A waiting request is withdrawn when its connection closes. But Vert.x stops reading a connection on which enough is pipelined, so the close went unseen.
An answer does not say at which switch a key entered, so `AlertTracker` takes any answer without the key as evidence that it has gone. GoBGP keeps a route until someone withdraws it.

## Fix

A request with a token may wait for a thread only while its connection is being read. Otherwise it gets a 503 at once.
Reading on instead was tried first, and `FloodIT` failed: a pipelined body must be held back by TCP. Refusing requests without a token too was followed by one failure of `FloodIT`, so those wait as before.

Nothing has been tried for the alerts and routes. Counting only answers that have every switch of the last one to list the key would keep a route for as long as any of those switches is dead, so that needs a limit in time.

## Test

`AbandonedRequestsTest.pipelinedRequestsAreDroppedWhenTheirSenderGoes` failed before the fix. The case beside it shows that pipelined requests are still served.
`LostAlertsTest.anAlertIsNotResolvedByAnswersThatLackTheSwitchWhereItsKeyEnters` is marked as expected to fail.

## Cost

A client that pipelines deeply gets 503s while its token's four threads are busy.
