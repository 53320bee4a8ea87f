# An overload that fed itself

## The problem

The first run of `kestrel` (4,000 switch processes on 63 machines, 5 coordinators, 40 ms between two sites) never
settled. The fleet sent 2.7 GB an epoch where 0.26 GB was due, 74% of switches contributed, and the wait was 2.8 s
at the median. The switches' counters said why: 183,681 failovers and 4.2 million resent frames in three minutes,
with nothing having failed. No answer was wrong. Neither the simulation nor the runs on one machine had shown it.

## The loop

1. Young JVMs are slow, so some switches were late, and acknowledgements were too.
2. A switch that waited 1.3 s moved to its standby, hung up, and resent.
3. The new handshake ran interpreted, on the thread that measures. That made it later still.
4. A switch without a home for 1.5 s distrusted all acknowledgements, and resent up to 2 MB. So did one that was missing
   from an answer. All uplinks together can send 1 GB a second, which the coordinators' links could not take.

Each rule was right for one switch and one failure. None asked whether everybody else was doing the same.

## What changed

- **Credits for late reports.** Frames past their deadline are sent only against credit, of which a coordinator
  grants 3 MB a second, and none while its links to its peers are backed up. Timely frames never wait for it.
- **Failovers are damped.** Three in quick succession are allowed, and then one every 5 s.
- A switch hangs up only on a home that has fallen silent, and keeps a spare connection for 30 s.
- Coordinators use native TLS. A quarter of their samples had been in the JDK's GHASH, running as plain Java.

These went in together, so we cannot say which mattered most. The next run, on the same machines, had no failover in
the 20 s that we sampled, 100% contributing, 0.26 GB an epoch, and a median wait of 483 ms.

## Wrong guess

That the pacer was storm control enough. It protects a switch's link, and nothing protects the coordinators from 4,000
links that are each within budget.

## Two more loops

**Revisions.** With nearly the whole mix admitted before the traffic began, the cold switches were late, each late
switch called for a revision, and each revision merged a whole shard again. Single merges took up to 22 s, the
coordinators had 4 to 26% idle time, and so the next epoch was late too. Revisions now get a fifth of the workers' time.

**Tuning.** Coordinators tuned only the current epoch. A switch that fell an epoch behind got none, so it counted every
record and reported finely, and fell further behind. Now it is tuned for the epoch that it is in. This was found by reading,
after `wide` collapsed on one machine. It did not cure that by itself: a quarter of the switches' time there was then
in TLS handshakes, so packed switches now use native TLS too.

**Left open then.** At a headroom of 1, with "over 2,000 destinations" admitted (660 MB an epoch), the same five coordinators did
not settle within the 90 s that we watched: half of the answers took over a second, 2% over 3 s, and 9% were degraded. One
coordinator's process ended, probably out of memory; its log was lost. Coordinators now hold fewer frames, and build no new tables
while older epochs are open. That load has since [been merged](merge-through-a-sieve.md).
