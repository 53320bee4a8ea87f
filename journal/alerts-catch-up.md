# Alerts catch up

## The problem

Two trials of heavy use showed alerts falling behind while answers stayed on time.

- **A slow webhook never caught up.** A rule read one page of the stream for each request. From disk a page was 2,048 positions of *all* queries, which among 2,500 queries is
  under one epoch. A webhook that takes 7 s therefore lost ground with every request, until its answers would have expired.
- **Rules on large answers delayed everybody's.** Each rule parsed each answer for itself, on the one thread that serves all destinations.

## Options

Only the last was built.

1. *A larger page.* It moves the limit, and every rule still scans every other query's positions.
2. *A thread for each destination.* It hides the repeated parsing from other destinations, and takes the cores that answers need.
3. *A stored index by query.* It costs a write for every answer and a change of the disk's format, to serve the rare rule that is behind.
4. *One reader for all rules, made anew at each poll.* It indexes a block of the stream by query once, and parses an answer once. Since it lives for one poll, nothing in it
   needs invalidating. A rule's turn ends after 12 epochs and 1 MB, or 128 blocks, so a request carries more epochs than it can take.

The first version took positions to be consecutive. They jump after a forced start, and an existing test of that hung. A block now reaches across a gap.

A request still holds about 500 alerts. So a webhook that takes 10 s cannot keep up with over 250 an epoch.

## Measured

Three coordinators and four switches shared two cores of a 32-core machine. Each figure is from one run. The machine's load average was 2 to 10 before, and 80 to 100 after.

| trial | `d24b93b8` | with the shared reader |
| --- | --- | --- |
| Among 2,500 queries, a webhook with ten rules is down for 22 s, and then takes 7 s a request. Seconds behind, in each request | 33, 35, 37, 40, 47, 49, 51 | 34, 1, 3, 5, 3, 5, 2 |
| 1,000 rules follow five answers of 5,000 keys. Seconds from the close to another rule's alert | 0.5 to 50.5 | 0.2 to 1.5 |
| The alerting thread's share of a core in that trial | 83% | 25% |

Another run of the first trial gave 34, 1, 3, and then its traffic ran out, because a build had slowed its start. The gain in the second trial is from sharing the parse and from
building a key's text without streams; the two were not measured apart. Each rule still looks at every listed key.

## Alerts that nobody accepts

The list of firing alerts came from the progress of delivery, so it said "Nothing is firing" during a flood whose webhook was down. Listing the alerts of the failing request
would show the first flood and no later one. Working the present out for each reader would cost the whole outage's answers each time. So while a destination fails, the leader follows each of
its rules a second time, ahead of delivery, and saves what is firing there.

## Resolved alerts

Alertmanager asks its clients to repeat a resolved alert for five minutes, since it keeps alerts only in memory. The leader does so each minute, and stops if the key fires again. The repeats are not
saved: after a change of leader, the lease ends by itself within the same five minutes.

## Destinations take turns

With the shared reader, 1,000 rules still kept the thread for about half a second in each epoch, which an early notice cannot afford. Destinations with fewer rules now go first. With that alone, another rule's alerts came 0.1 to 0.9 s after the close, where its answers took 0.2 to 0.4 s,
and the thread took 29% of a core (two cores, one run). So a destination's step now reads at most 50 rules, and a rule with nothing new is not read at all. The reader lasts until the stream moves on.
