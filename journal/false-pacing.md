# A busy coordinator is no narrow link

## The problem

With [real switches in a storm](where-the-time-goes.md), two of five coordinators were killed, and three answers in a row had 8, 1 and 1 of the 4,000 switches.
Our first guess was the spare copies, since each site had one coordinator left, and all copies had to cross sites. The metrics refuted it: no copy was sent in those epochs.
A survivor with 40% of its cores idle took in 5 to 6 MB of reports a second. It took 65 before and afterwards, so its link was sound, and `InboundLink` had paced it down.

That class takes a link for full when all peers' heartbeats are delayed, and no switches are prompt. No recorded run had shown the mistake. By reading, with the run's profile, three things add up:

1. A message's delay was taken when the `reports` thread got to it. That thread was half busy, and a fifth of its time went to sorting requests for credit, so pacing itself made messages look queued.
2. The only two peers were both starved by their hosts, so their heartbeats really were late. One late switch among four then hid the prompt ones, and a storm has many that are late for reasons of their own.
3. Once paced, a delay of 80 ms was enough to take the rate of that moment for the link's. That is at most what had been granted, so each false alarm lowered the rate again.

## What was done

| option | verdict |
| --- | --- |
| Never pace below a part of the configured rate | A link that really narrows would then drop heartbeats. Not built. |
| Judge by the kernel's round trips, which no thread delays | They are smoothed, and the simulation has none. Not built. |
| Take the time when a message is read from its socket | Built, as `Connection.waitedMs`. |
| Four prompt switches refute a queue among up to twelve delayed messages | Built. |
| A lower rate needs the 240 ms of evidence that the first alarm needs | Built. |

`InboundLinkTest` fails without either of the last two. The simulations of narrow links pass as before. The three were not timed apart, since only the run on many machines shows the fault.
