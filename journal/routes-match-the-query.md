# A route matches no more than its query counted

## The problem

An operator's trial of `d24b93b8` sent `SELECT dst_ip WHERE proto = udp AND src_port = 123` to `mitigate --action flowspec`, and got
`match destination 203.0.113.9/32 then discard`: a right answer about NTP took its victim off the network. Routes were built from the
key's labels alone. The guide said so, which helped nobody. Labels, `device` and `in_if` were dropped in the same silence, as any new field would
have been. The opposite fault was there too: later fragments are counted under port 0, and `source-port ==0` never matches one (RFC 8955, 4.2.2.4).

## How the filter reaches `mitigate`

1. *`mitigate` reads the query from the API.* It would need a token, addresses and failover, and would see the filter of now, not the one that listed the key.
2. *Each alert carries the whole filter.* A field may have 4,096 values and a request about 900 alerts, so a request could take hundreds of megabytes.
3. *Each alert carries the filter narrowed to its key* (built). The long field is nearly always `dst_ip`, which the key cuts to one prefix.
   The description is capped at 1 kB, which raised the limit on a request from 4 to 6 MB.

The description is the filter's own JSON, and `RouteAction` has a list of the fields that it can match. So a field that is added later is copied by code that does not know it, and refused.
An alert without a description gets no route, so coordinators are upgraded before `mitigate`.

The description is saved with the alert. Working it out from the present query was simpler, but after an edit from NTP to DNS it would drop the DNS of every victim in its hold-down, on no evidence.
Looking up the old version each time fails too, since a hold-down can outlast retention.

## What is refused, and when

A blackhole route drops everything, so it is refused for any query that counts less than everything to a destination. "Blackhole whoever gets 10 Gbps of UDP" is a
real policy, and we considered a flag for it. But the same flag would make "100 Mbps of NTP" take a customer down, and `SELECT dst_ip` without a filter
catches the first case. The price is highest where a coarsely sampled router forces a `device` filter: such a query gets no routes of either kind.

A list or label needs no match when the key has that whole address, since one address has one label.

A refusal in `mitigate`'s log comes during the attack. So destinations have two new kinds, `blackhole` and `flowspec`, and coordinators run the same check when a rule is added, a query is edited or a
destination is set. That check is outside the state machine, so that a later change to it cannot change how an old log replays. Two requests that race can pass it; `mitigate` still refuses.
A destination of the kind `alertmanager` that points at `mitigate` goes on working, without the early refusal. For that case, and for what only a key or the process's own options decide,
`mitigate` replies with its reasons, and the list of firing alerts shows them.

## Zeros

A query reads an absent port or flag as 0, and Flowspec never matches one. Replacing port 0 by `fragment` would miss floods that really use port 0. So a filter that passes zeros gets up to three rules: the ports, later
fragments, and the other protocols. `RouteActionTest` holds 288 filters against 840 packets, with one model of a switch and one of a router. The rules drop exactly what the query counts, but for SCTP with ports, which they leave alone.

One case stayed wider than the count: a replayed flow trace may put ICMP's type in `dst_port`, and a key with port 0 then dropped all ICMP.
Clearing such ports in traces would change their true values, which the contract fixes. Matching type 0 and code 0 would be exact for that trace, but would let a captured flood of pings through
under a route that looks as if it worked. An alert does not say which kind of input counted it. So the third rule is now made only for a query that reads no ports, and a key of ICMP with a port is refused with that advice.
The test of 288 filters was restated to expect this, and `portZeroNeverDropsAWholeProtocol` is new. The price is that live ICMP or GRE needs a query of its own, such as one by `dst_ip, proto`.

## Only its own routes

`mitigate` ran `gobgp global rib del all` as it started and ended.

1. *Path identifiers.* Tried on GoBGP 3.10. They keep two unicast routes apart, but Flowspec takes none, and `del all identifier 77` deleted everybody's.
2. *A file of what was announced.* It needs a writable directory, and can disagree with the speaker after either crashes.
3. *A large community on each route* (built). The speaker is the record. The listing is read back into commands, and a route without the mark is neither replaced nor deleted.

A new route now takes two runs of `gobgp`, and a renewal still one. In `MitigationIT` an attack had its route after 21.3 to 25.1 s, as before. Somebody who adds the very same route between those two runs loses it.
If `--owner` or the port changes after the process and its watcher were both killed, the old routes must be deleted by hand.

## Defaults

It acted unless given `--dry-run`. Making a dry run the default would have turned every upgraded installation off in silence, so one of `--announce` and `--dry-run` is required.
Beyond loopback it needs a certificate, and no flag waives that: a proxy can reach it on loopback. A destination can name the certificates to trust, since otherwise every coordinator's JDK would need editing.

Its hand-made Netty server became a Vert.x router, behind the guard that the API uses. `AlertPortTest` still holds 600 strangers' connections against it.
