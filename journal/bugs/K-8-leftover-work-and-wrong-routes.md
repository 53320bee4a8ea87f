# K-8. A viewer left minutes of work behind, and alerts and routes can be wrong

## How it showed

This was found by reading. Pipelined requests for a large prefix list were served after their sender had gone.

## Cause

A waiting request is withdrawn when its connection closes. But Vert.x stops reading a connection on which enough is pipelined, so the close went unseen.

## Fix

A request with a token may wait for a thread only while its connection is being read. Otherwise it gets a 503 at once.
Reading on instead was tried first, and `FloodIT` failed: a pipelined body must be held back by TCP. Refusing requests without a token too was followed by one failure of `FloodIT`, so those wait as before.

## Test

`AbandonedRequestsTest.pipelinedRequestsAreDroppedWhenTheirSenderGoes` failed before the fix. The case beside it shows that pipelined requests are still served.

## Cost

A client that pipelines deeply gets 503s while its token's four threads are busy.
