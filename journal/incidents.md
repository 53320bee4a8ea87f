# One attack is one incident

## The problem

In an operator's trial, one host's flood raised five alerts: for the host, its /24, /20 and /16, and its customer. Follow-up queries needed a click, so an attack at night left no vector or sources.
Resolved alerts were listed nowhere. Only the chosen design was built; the others below were rejected by reasoning.

## Which alerts belong together

| option | why not |
| --- | --- |
| Alerts that overlap in time | Two customers' attacks become one |
| Alerts whose prefixes nest | A host's flood and a carpet-bombed /20 in one /16 are joined by the /16's alert, or their customer's |
| One query over all lengths, with residuals | It is a new kind of query, with its own bound and price. Operators' rules already list the lengths that they care about |
| **Hierarchical heavy hitters over the rules' answers** | chosen |

A wider key is an attack of its own only if its lower bound, less the upper bounds of the attacks inside it, is still above its threshold. With estimates in place of bounds, 5% of error on a flood of a thousand thresholds would be a second attack.
The price is that a small attack beside a large one is not seen at that length. Grouping reads *listed keys*, and not alerts, so a slow webhook or a rule's `--for` cannot change it.

Five cases needed more. Each is in `IncidentTrackerTest`, and their constants were chosen by hand.

- **The last, partial epoch.** The host is no longer listed, but its /16 is. So a key that was lately listed lends its upper bound, [while the wider one has had no pause](bugs/C-4205-an-ended-flood-hides-a-carpet.md).
- **A carpet whose /24s hover at their threshold.** Three of sixteen could "explain" the /20. So a part counts as a separate attack only if it stands out: three quarters of the prefix's traffic, or a third and four times its even part, or 64 times its even part.
  At first that was judged against the whole prefix. A trial's plot then began with 81 Gbps for a carpet of 19: beside a larger flood it did not stand out, and became its /16. Parts are now judged against what larger ones leave.
- **A carpet with no rule at its length.** Four or more keys of one length in a /16 are joined, if each half of their cover has a quarter of them. Without that balance, one distant host would widen a /20 to a /16.
- **A ramp.** The /16 fires first, since it has other traffic. The target is that of the last epoch with two thirds of the peak, so it narrows to the host, and a tail does not change it.
- **A rule on ports or sources.** No prefix relates it to a victim, so it joins a flood that began with it and is large enough. The first version opened a third incident for such a key when that flood ended before another. It now stays where it was.

Two carpets that begin together in one /16, with no rule at their length, can be one incident. So can an attack that moves into a part of its target with no pause.

## Where it runs

Deriving incidents in the state machine would need no leader, but it would parse answers on the log's thread, and every later change to a constant above would have to keep old logs' outcomes.
So the leader derives them, and saves whole records with a version check. Everything in a record is a minimum, a maximum or a set, and nothing is a sum. So reading an epoch twice is harmless, and revisions and failover need no cursor. That is why a report has no total of bytes.

The records are in memory, encoded, and in the snapshot's file. A table in RocksDB would allow more, but a backup is limited to 16 MB anyway.

## An epoch is read whole

`IncidentsIT` once waited for ever for a route in the host's report, just after a leader's kill. We guessed that the failover had lost the route. The replicated log of that run showed otherwise: there was a third incident, for the host's /24, and the test had picked that one.
It was saved 38 ms after the epoch's last answer was proposed, which was the host's. The state marks an answer as published before it writes it, and the recorder had looked in between. So it saw the /24 without the host that explains it.

Reading found two more ways to the same view. An epoch was read at its deadline even if answers were still due. And a late switch's revisions are published query by query, which with flow exports happens in every epoch.

| option | why not |
| --- | --- |
| Give a key of the lacking answer no upper bound | In an attack's first epoch it has no alert yet, so nothing names it. The wider key would set the peak |
| Join the false incident to the true one later | Its follow-ups and its id are out by then |
| **Choose the revisions between two commands, and wait until all are there and have the same switches** | chosen |

A switch may count in one query and not in another, so that wait ends 10 s after the epoch's last news. Such an epoch can still give a second incident. After an outage, incidents wait for the slowest rule's query; alerts do not. `UnreadEpochsTest` has each case.

Rules that are removed together end as their last answers come, in any order. So a removed rule's answers are no longer read at all. Removing only the narrow rule in mid-attack still opens an incident for the wider key.

## An epoch has one reading

A tester found seven wrong records ([C-4201](bugs/C-4201-a-new-leader-records-an-attack-twice.md) to C-4207). Two were figures with bounds that they did not have. The others had two causes.

**Alerts' times stood in for answers.** An alert begins with the first epoch to be *published*, lasts for a hold-down that its owner chose, and was forgotten by the age of its epochs. None of that says when there was traffic. An alert now notes the earlier epochs that it stands for and ages from its publication, and a tail is judged by the answers before it.

**Reading an epoch twice, or late, was not harmless.** The figures are maxima, but which incident an attack belongs to was decided by the incidents' *present* targets. I first fixed the tester's case, by giving an early epoch to the incident that was narrowed down from it, and all seven tests passed. Then I compared random floods in one prefix, with and without a fault (`RereadEpochsTest`):

| | records that differ after failovers | after an outage, newest epoch first |
| --- | ---: | ---: |
| the tester's cases fixed | 23 of 200 | not run |
| incidents record the targets that they had in each epoch | 0 of 400 | 28 of 150 |
| epochs wait for earlier ones too | 0 of 200 | 0 of 200 |

The differences were not small: a host's incident took another's start, or vanished into its prefix's. The wait ends after 30 s, since a long backlog must not keep follow-ups from an attack that goes on. Its epochs are then read out of order, with only the first fix.
A saved cursor would avoid reading again after a failover, but not at each revision, so it was not built.

## Follow-ups

They are ordinary queries, with idempotency keys made of the incident and its round. Each step cancels those that no running round wants, and submits those that are lacking.

The old follow-up by /24 said "none stands out" for a flood from a /18, where each /24 has 1.6%. Drilling down would take ten seconds a step. So six lengths run at once, four bits apart, at 4% within 50%: traffic that fills a prefix gives each of its sixteen parts 6.25%, which is sure to be listed.
Even halves are then joined, which finds the lengths between. From /25 to /27 the /24 is shown.

The first version gave each of 30 follow-ups an even part of the reserved 5%, which is 97 counters. On real processes they cost 72 to 343 each, and about 2,100 for an incident, so in a full plan most would have been refused. They now draw on one pool, the worst incident first.
Reserving for three incidents would take 11% of every switch's counters from anyone who has a rule.

Samples of 1 in 4,096 could not give 4% of a 60 Gbps flood that admission had not yet seen. The offered rate, 3.2 Gbps, was taken, and still found the /18.

## Measured

One coordinator and the client shared two cores, at a load average of 17 to 19 on 32. The two incidents of `attack_night.py` take 857 and 1,182 bytes, and were copied over 90 days until the room was full. Times are medians in milliseconds, on a cold JVM.

| | 2 incidents | 12,046 |
| --- | ---: | ---: |
| `GET /v1/incidents` (100 at most) | 8 | 40 |
| one report | 9 | 13 |
| a search by target that finds nothing | 6 | 200 |
| all of them | 6 | 377 |
| a backup; its restore, once | 8; 75 | 179; 2,150 |
| `incident list`; `incident show --markdown`, with the JVM's start | 1,480; 2,410 | 1,670; 1,360 |
| the console's list; a report with its plot, in Chromium | 66; 82 | 70; 67 |

[The check of the promises](runs/promises-after-the-redesigns.md) has the trials with nobody watching. One found that an incident began 10 s after its own alert: an early notice had raised that, and the listener then stalled and sat out two epochs.
Another gave a peak of 221 Gbps for 200, inside its interval. It was the highest of five queries' estimates, and is now that of the query with the highest lower bound.

A second reader found four more faults, all fixed. Distinct counts of neighbouring keys were added up, though a botnet's sources are the same at each. A window that was filling was divided by its whole length.
An attack early in an outage of over five minutes got an alert but no incident. And an approval also covered the wider routes of a later edit.

## Early notices

A notice raises the alert that its epoch's answer would, with the same id. That alert is in the log before it is sent. A new leader used to resolve any such alert that no answer had raised, and the answer would then have fired an id which receivers had seen and would drop. So it now takes the alert over.
