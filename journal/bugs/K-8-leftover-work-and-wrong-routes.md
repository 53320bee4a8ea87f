# K-8. A viewer left minutes of work behind, and alerts and routes can be wrong

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

This was found by reading. Pipelined requests for a large prefix list were served after their sender had gone. In a test, an alert was resolved 100 s after the only switch that saw its key went away.

## Cause

A waiting request is withdrawn when its connection closes. But Vert.x stops reading a connection on which enough is pipelined, so the close went unseen.
An answer does not say at which switch a key entered, so `AlertTracker` takes any answer without the key as evidence that it has gone. GoBGP keeps a route until someone withdraws it.

## Fix

A request with a token may wait for a thread only while its connection is being read. Otherwise it gets a 503 at once.
Reading on instead was tried first, and `FloodIT` failed: a pipelined body must be held back by TCP. Refusing requests without a token too was followed by one failure of `FloodIT`, so those wait as before.

A key that goes in the same epoch as some switches is taken to enter there. Answers that lack any of those switches do not count towards its hold-down. A key that outlasts a switch, or goes before it, is not affected.
Nobody can know what a dead switch would have seen, and a route that stays for ever is an outage too. So after five minutes the switch is taken to carry nothing, as admission takes it.

`mitigate` starts a shell for each address family, which waits on a pipe and then withdraws that family's routes. The kernel closes the pipe however `mitigate` ends.

## Test

`AbandonedRequestsTest.pipelinedRequestsAreDroppedWhenTheirSenderGoes` failed before the fix. The case beside it shows that pipelined requests are still served.
`LostAlertsTest.anAlertIsNotResolvedByAnswersThatLackTheSwitchWhereItsKeyEnters` failed too. The four cases after it show when the alert is resolved, with a new leader after every answer.
`KilledMitigationIT` kills `mitigate` beside a real `gobgpd`, whose route stayed without the fix.

## Cost

A client that pipelines deeply gets 503s while its token's four threads are busy.

It also got them while all threads were idle, if one was slow to wake: the request could still be taken from the pool's queue. That made `FloodIT.anEndlessBodyBehindAnotherRequestIsNotKept` fail on a busy machine, since the refused request no longer held back the body behind it.
Our first idea was to close the connection after the 503, which would have hidden that the 503 was needless. Now only a request that is behind others is refused (`WorkersTest`).
If an attack ends in the very epoch in which any switch goes away for over 40 s, its alert and route last up to five minutes longer. A rule's saved progress has two new fields.
