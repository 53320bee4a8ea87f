# Ranges of prefixes and floors, checked from outside

Somebody who had not written them replayed IPFIX traces on real processes, and checked the API's answers with a program that shares no code with the lab. It held each revision to the three statements as they apply to ranges, to widths, totals and each key's own threshold.
The cluster had six switches and three coordinators, on three cores of a busy machine.

The traces had nested heavy prefixes, values from 0.79 to 2.21 thresholds at many lengths, even spreads, odd IPv6 lengths, IPv4-mapped addresses, and the first and last address of each family.

| tried | result |
| --- | --- |
| 13 ranges, from `/0..0` to `/0..32/0..128`, with shares, windows and chosen thresholds; 7 floors, above and below `absolute`, with a window, `EARLY` and `KEEP` | none of about 1,080 answers and revisions was wrong or `degraded` |
| six edits, a floor lowered inside a window among them; two paused switch processes; a killed coordinator | the same |
| a backup restored into a new cluster, where one switch saw 130,000 more records an epoch and peaked at 63,026 counters | all 20 queries were as saved, and the 40 answers checked were right |
| 60 forbidden or malformed queries and edits | each got a 400 that names the field |
| 12 queries submitted again as the text of their 201 | the same queries |
| a flood on one host, with a rule on a range | one incident, on the host; without a window, one route, for the host |
| the same with `OVER 1m` | **routes for a /16, a /17 and a /19** ([A-1301](../bugs/A-1301-range-with-a-window-drops-a-prefix.md)). After the fix, the same flood gave one route, for the host, a minute after the first wider key |

Reading found [A-1302](../bugs/A-1302-range-never-fires-past-retention.md), and no gap between the proof in docs/accuracy.md and the code.

In one epoch, while two more JVMs were starting on those cores, first answers were made [as a last resort](../bugs/R-10-cold-switches-starve-coordinators.md), and some were `no_data`.
On a nearly full plan, a range that needed 30,170 bytes where 23,381 were free was offered 75 times its threshold. Its cause was not looked for.

**Not tried:** sampled input, extended answers on real processes, over 20,000 keys in an answer, early notices, carpets' incidents and the console.

**Changed tests.** Only `LostReportsTest` had existing lines changed. Its helper gained two parameters, and the old tests pass the old values, so they are as strict as before.
