# Stolen keys, floods and switches that lie

**Outcome.** Three searches, by fuzzing, by audit and by attack, each found faults that the one before could not see. Every port now limits connections, bytes and waiting time, each switch has a quota, and the hash secret changes every minute and on every revocation.
A fourth pass tied the claim of sampled input to the certificate. Its rule for leaving out a switch that declares a ruinous error hid real floods, and was removed.
A fifth, by a new attacker, ended a coordinator twice with no token and stopped an epoch's answers with one key. Those are closed.
**A switch can still lie about its own traffic:** it can degrade answers, which name it for a slack or level, and have expensive queries refused with an offer that leaves it out, until it is revoked.

The parts, in the order of the work:

1. [A switch that turns hostile](#a-switch-that-turns-hostile)
2. [Limits on every port, and revocation that undoes the damage](#limits-on-every-port-and-revocation-that-undoes-the-damage)
3. [Attacks on a running cluster](#attacks-on-a-running-cluster)
4. [What one switch may claim](#what-one-switch-may-claim)
5. [Input that is small and costly](#input-that-is-small-and-costly)

## A switch that turns hostile

### The problem

Among 4,000 switches, one will some day be broken or taken over while its certificate is still good.
It can always lie about its own traffic. It must not be able to stop an answer, take from what other
switches reported, cut anyone else off, or exhaust a coordinator.

### How it was looked for

`coordinator/fuzz` gives Jazzer three targets: the wire's parsers; the blocks of a sound frame, merged
with an honest switch's; and any run of messages into two real report nodes on a simulated clock. The
last two require that every query is answered, that the honest switch contributes, and that its heavy
key is listed unless the stated bound excuses that. The code was also read with the same question in
mind. Each fault below but the last was shown by a failing test before it was fixed
(`HostileSwitchTest`). The fuzzer's seeds were written after the reading, with figures near the limits.

| fault | effect | found by | now |
| --- | --- | --- | --- |
| count × quantum wrapped around | another switch's heavy key vanished from an `ok` answer | reading, and the fuzzer within 40 s | a report of 2^62 or more makes its switch `missing` |
| a key's sum wrapped around | the same | reading | sums stop at 2^62 |
| measurement ids in a progress message wrapped around | the *coordinator's own* tick threw before its heartbeat was sent | reading, and the fuzzer within 40 s | a bad frame |
| made-up measurements were tuned | up to 20,000 entries in the tuning sent to every switch | reading | only those of the plan are |
| each change between home and standby drew the whole plan | a few bytes in, the plan out, without limit | reading | one such reply in 125 ms |
| the cap on held bytes was for each run of a switch | four times as much by feigning restarts | reading | one cap for the switch |
| negative figures in a statistics message | they reached admission | reading | a bad frame |
| statistics messages, and replies to a switch that never reads, could pile up | memory; a heartbeat too long for a peer | reading; no test yet | the latest statistics message of each switch, 1 MB a heartbeat; a connection closes with 16 MB unsent |

After the fixes, `coordinator/fuzz 300` on a 32-core AMD EPYC VM, shared with other work, ran 12
million inputs through the parsers, 366,000 through the merge and 178,000 through the nodes, and
found nothing more. The last two figures are small, so `ExtremeFiguresTest` builds well-formed
blocks with absurd figures directly. The fuzzer cannot see faults of volume at all: its inputs are at
most 1 kB.

### What a hostile switch can still do

It can claim traffic that it never saw, and so add keys or raise the total that a share is taken of.
It can declare a huge error, or overstate its progress so that others count coarsely; answers then
say `degraded`. It can hold answers back until their cutoff by never sealing. An honest switch in a
storm looks the same, so they cannot be refused. The remedy is to revoke its certificate. (False progress has [since been limited](overload-at-the-switch.md#false-progress).)

An audit later found faults of volume, and that revoking left damage behind. [Those have their own entry](#limits-on-every-port-and-revocation-that-undoes-the-damage).

## Limits on every port, and revocation that undoes the damage

Every port now bounds its connections, bytes and waiting time by one rule: whoever holds the most loses its oldest claim. The hash
secret changes every minute and on every revocation. One switch's absurd statistics message no longer blocks admission, but **a plausible lie can
still have queries refused** until the switch is revoked. [Security](../docs/security.md) has the limits themselves.

### The problem

An audit of 3041888 killed a coordinator without a token, by 19,000 unfinished POSTs. It killed two more with one switch's key,
at 5 kB/s, by claiming ever new plan versions. It read the hash secret, revoked the key, and then hid a scanner at ten times the threshold.
One false statistics message refused 50 of 50 queries for five minutes after its revocation. [The earlier search](#stolen-keys-floods-and-switches-that-lie) had used a fuzzer,
which cannot see faults of volume.

These tests run real processes. All were run against the jars of 3041888 too, on three cores of a 32-core AMD EPYC VM.

| test | attack | at 3041888 |
| --- | --- | --- |
| `FloodIT` | 7,000 unfinished bodies of 256 kB, with a false token and with a viewer's; a heap of 384 MB | out of memory in under 2 s, both times |
| | pipelined requests for `/metrics`, never read | an operator got no reply in 2 s |
| | a repeated TLS ClientHello, at each of the three other ports | 5,516 open files in 2 s, and no limit |
| `StolenKeyIT` | 200 connections, each claiming another plan version | 200 plans in 3 s; now at most 11 |
| | a statistics message of 2^40 records | the first query tried was refused |
| | the secret before and after a revocation; a seal by the old one | the plan has no schedule of secrets, so the test stops there |
| | a revoked coordinator's key, at a dead coordinator's address | the switch spoke to it |
| `SwitchPortIT` | another wire version, or none | served |

Two checks were made by hand, once each, with three coordinators and everything on three cores.

- During `./highwater lab bench --profile demo --switches 6 --queries 100 --epochs 32`, a script revoked a certificate every 3 s, and then flooded the log's, the peers' and the switches'
  ports with 12,000 to 16,000 ClientHellos a second. It sent 4,000 at once at an epoch's close, and had a viewer explain queries of 4,000 prefixes on 24 connections. All 3,550 answers agreed with
  the exact oracle, all were `ok` with every switch, and the slowest was read in 431 ms. The leader changed once, near the end. One coordinator logged a collection of 371 ms, whose cause was not looked into.
- The leader's own certificate was revoked. Its switch moved at once, no epoch lacked a contributor, and its plan stayed at a version from before the new secret.

### Ports

**A limit for each address** was rejected without a trial. Operators behind one proxy share an address with an attacker, and the lab's
4,000 switches share one too. **A limit that refuses newcomers** lets whoever holds the places keep everyone out. So a newcomer
evicts the oldest stranger from the fullest address (`FairShare`, which is longest-queue drop). The same class shares out the API's
authenticated connections and its bytes among tokens.

The first version failed its own test in two ways.

1. *Operators were evicted with their request unread.* The thread that accepts ran more than 2,048 connections ahead of the one that reads. The guard
   had paused on the number of sockets waiting to be closed, which was the wrong signal. It now pauses while 64 sockets have not had their first poll.
2. *Operators waited over 2 s in the kernel's queue.* The API got through only 500 to 600 connections a second when each had pipelined 1,000 requests,
   and 1,500 to 6,000 when each had a refused body, because the HTTP decoder went on parsing what would be thrown away. A refused connection now loses its decoder.
   Raising the kernel's queue from 1,024 to 4,096 had been a wrong guess, as it only made the wait longer, and was undone.

Checking a token that this coordinator does not know needs a round with the leader. That used to block a worker thread, so false tokens could
occupy all 64. It is now asynchronous, and 256 such requests wait at most.

A switch's rate was limited for each connection, so dialling again reset it. It is now kept for each certificate. It is not kept for each switch id, or a stolen key could
use up its replacement's allowance.

### The wire's version

A field in the first message would depend on that message's layout. A preamble of our own would give the log's one-way connection something to read, and its design relies on having nothing unread. ALPN
costs no round trip and no byte after the handshake, and can later offer two versions during an upgrade. Its drawback is that the log
can say only that the other end does not speak our version, not which it speaks.

### The secret

- *Raising the plan's base version* would have needed no new field, but every switch would be missing from an epoch.
- *Deducing a switch's secret from its plan version* is wrong when the merger's plan is the older one. So the seal names the secret, at 6 bytes an epoch.
- *Putting the new secret in the command that revokes* hands it to a revoked coordinator, which still receives that entry. So the leader
  proposes it afterwards, and the state machine ignores a proposal that was made before the latest revocation.

The period is a minute, and not a day, so that every long test and benchmark crosses several changes. That kept out switches that were cut off, so [each minute's secret is now derived from a day's](bugs/PF-18-cut-off-switch-loses-the-secret.md).

### False statistics messages

An honest switch under attack and a liar send the same statistics message, so any rule errs for one of them.

| rule for the busiest switch | result |
| --- | --- |
| believe it | one message blocks admission |
| count it as at most 4 times the next | rejected by reasoning: an ordinary scan at one switch of a quiet network would get an envelope below its traffic |
| the same, but believe up to a million pairs | the statistics message of 2^40 counted as a million pairs. Beside one standing distinct count, that still refused a sum that needed 254 bytes |
| believe it up to that much; beyond it, count 4 times the next, and name it (chosen) | all four test queries fit |

[Later trials](#attacks-on-a-running-cluster) narrowed what a plausible lie can do. The chosen rule stops broken switches and crude lies. An attacker who claims just under a million pairs is believed. For that case the refusal
names the switch and offers to leave it out, and revocation takes effect within an epoch. Keeping the promise "refused, not quietly degraded" for an honest switch
was judged to matter more.

### Counting counters from outside

The check "at most 64,000 counters" read a figure that threw before it could pass 64,000. An overrun now makes the switch decline the epoch and
report its peak, so the check can fail. That figure is still the budget's own, so `CounterAuditTest` walks a meter's arrays by reflection and counts any that it does
not know at 64 bits a counter. It found 61,431 counters at `wide`'s busiest switch and 58,792 at `kestrel`'s, in 4.4 and 4.3 MB of arrays. The audit of 3041888 had found 83,000 entries,
because flows stayed in the flow cache after they had been counted. They are now dropped.

## Attacks on a running cluster

With one switch's key, an attacker could **end a coordinator**, hold up every submission for 6 s, and have every query refused. With a viewer's token, one could keep
operators waiting. Those are fixed. No attack made an answer late or took the honest switch out of one, except by ending the coordinator.
**A false statistics message can still have some queries refused** until the key is revoked. [Security](../docs/security.md) has the limits.

### How

The attacks were chosen by reading the code, by someone who wrote none of it. Each ran for three epochs against real processes on loopback, with heaps of 384 MB, on three
cores of a 32-core AMD EPYC VM whose load was 15 to 35. One honest switch carried 1,000 bytes a second, for one sum and one distinct count. So these trials say nothing of an attack beside full traffic,
or during a coordinator's failure.

- *Still*: one coordinator. An operator explains one of four ordinary queries every 400 ms.
- *Churn*: three coordinators, of which one is attacked. The operator submits and cancels those queries instead.

"Wait" is the longest from a close to its first answer, and the deadline is 3,000 ms. A switch that stays connected and never seals makes it about 1,800.
The script that drove the trials was not kept. Each attack that was fixed has a test, which fails without the fix.

### What got through

| holding | attack | before | after | test |
| --- | --- | --- | --- | --- |
| a switch's key | 4 incarnations of 300 packs, each under 100 bytes and holding 4,096 pairs of an IPv6 key | out of memory | the switch is left out; wait 255 ms still, 437 with churn | `StolenKeyIT` |
| | send no statistics message, and stop being at home for 0.3 s in every 6 | 4 verdicts in place of 40, the slowest in 5.6 s | 39 verdicts, the slowest in 42 ms; 140 ms with churn | `CoverageTest` |
| | a statistics message of 5 records that needed 2 billion counters | 39 of 40 refused. On a simulated network, leaving the switch out did not help | none refused, still or with churn | `FalseCensusTest` |
| | a statistics message of 5 records and 2 MB of reports | 39 of 40 refused | none refused, still or with churn | `FalseCensusTest` |
| | make an earlier incarnation whole after a later one (found by reading, shown in the store only) | it took the other's place. With an old plan in its seal, no revision could then improve on the answer | the first to be whole stays | `ReportStoreTest` |
| a viewer's token | ask for a list of 100,000 prefixes on thousands of connections | full collections of up to 0.6 s, for which the log's leader stepped down; with long labels an operator had no reply in 2 s | the operator's slowest reply took 139 ms | `FloodIT` |

The limit on reports was kept for each incarnation, and counted reports, though a row takes up to eight words. Rows were also written first to a buffer
outside the pool, which grew without limit. Now a switch has one quota of reports and words for each epoch, and the buffer is emptied at 12 MB. Limiting reports to 8 for each byte was
rejected by arithmetic: it still allows 4 million a second.

A list's reply was built as a tree, on four threads at once. It is now written directly, one at a time.

### What still gets through

| holding | attack | outcome |
| --- | --- | --- |
| a switch's key | a statistics message of 999,000 pairs | The three sums fit. The distinct count is refused, in 10 of 40 verdicts still and 9 of 36 with churn, and offered without that switch |
| | a statistics message that claims 1 packet in 2^31 | 38 of 39 refused still, and 37 of 38 with churn. The switch is named. Leaving it out helps all but a share `OF TOTAL` |
| | the largest slack, mass and level, with 300,000 keys that each reach the cutoff | the answers that count the switch are degraded; wait 246 ms still, 327 with churn |
| | 500,000 keys with a mass of 2^50 | the sum is degraded; wait 959 ms still, 504 with churn |
| a viewer's token | pipeline requests for the list, and hang up | they are still being served a minute later. That token's own requests time out meanwhile |

Three more were found by reading and not run. A switch can give two coordinators different content for one epoch, and so perhaps block that epoch's revisions. It can take backfill allowance, and list chunks, that other switches
need. Frames that it has sent for the next 30 s outlive its revocation, and can keep its replacement out for that long.

#### Why the false statistics message is only partly closed

An honest switch under a scan sends the same statistics message as a liar, so a query that is expensive there must either be refused or risk its accuracy. Two things limit the lie without
deciding that.

- A switch's word on its own use now at most triples what is promised there, so cheap queries fit. Where standing queries are promised a third of a budget, the lie works as before.
- A query that leaves the switch out is no longer charged there. It used to be charged 16 counters, which was enough to refuse the offer.

Of about 800 random statistics messages with extreme figures, some 58 had each query refused for counters or uplink before, mostly without such an offer. Afterwards one query was refused once, with the offer.
A fifth claimed sampled input, and had queries refused for accuracy both before and after.

Two stronger rules were rejected by reasoning. Counting the busiest switch as the second busiest would under-reserve in every honest fleet. Admitting whatever is refused
on one switch's word alone would end "refused, not degraded" for a network with one large border switch. The claim of sampling could be closed by having an administrator list
the switches that may make it.

### What failed

Nothing was refused in these, no answer was missing, and every process lived. All ran after the fixes to the report path, unless marked.

| holding | attack | wait in ms, still | with churn |
| --- | --- | --- | --- |
| nothing | 7,000 unfinished lists of 16 MB | 118, before | 40 |
| | 16,000 connections, each with 50 requests for `/v1/answers/metrics` | 172, before | 74 |
| a viewer's token | 7,000 unfinished lists of 16 MB | 506, before | 53 |
| | `/v1/answers/metrics` with the most keys, on 32 connections: 2,130 served and 89,654 over the rate. The answers had few keys | 61 | 18, but the token was still stuck behind its own lists |
| a switch's key | one incarnation of 1,024 expanding packs | 19 | 235 |
| | 4,096 such packs for a measurement that does not exist | 108, before | 606 |
| | 300 such packs for each of the last nine epochs | 24 | 46 |
| | junk frames of up to 65 kB, over 20 epochs and 6 incarnations | 8, before | 1,782 |
| | up to 6,000 probes a second, with the largest `late_bytes`, changing home each time | 1,797 | 1,794 |
| | seals of 7 incarnations with mixed plans for the last 8 epochs, every 150 ms | 1,788 | 1,779 |
| | the same with only valid seals, or only old plans: one further merge for each epoch | 11 and 14 | not run |
| | 2,000 requests for list chunks in each status, with absurd offsets, reconnecting | 2,054, before | 1,852 |

The slowest submission with churn took 2.1 s, during the flood of unfinished lists and while the viewer's lists were being served by the old code.

Without processes, 536 seals and summaries with extreme sampling figures left every answer finite and true of the honest switch, and none of the random statistics messages made admission throw.

### A failure that is not explained

After these fixes `EnvelopeIT` failed once: in its storm, a query that needed 141 bytes found none free at switch 2. It passed once on the commit before, and twice more with the
new limit on what is promised logged. That limit never took effect in those two runs, and can only lower a reservation. So the cause is probably older, but it was not found.

## What one switch may claim

The attacks above left two ways for one key to harm everyone: a false sampling rate had 38 of 39 queries refused, and a false slack or level degraded every answer.
The first is closed, unless the certificate allows sampling. **The second is still open,** after a fix that failed. A test of pipelined requests found a third hole, which needed no key or token.

### Who may say that a switch is sampled

| option | why not |
| --- | --- |
| believe no rate beyond some limit | 1 in 1,024 is an ordinary rate, and already has every distinct count refused |
| a list in the coordinators' configuration | adding a router would mean restarting every coordinator, and they could disagree meanwhile |
| a list in the log | a new command, endpoint and snapshot field, and the switch could not tell its operator what is wrong |
| **the switch's certificate, with the coarsest rate** | chosen. The coordinator checks it where it reads the identity, and the switch reads the same file and says what to do |

These were reasoned, not measured. The lab's certificates allow 1 in 65,536, so that any of its switches can be given a router's samples.

### A declared error

| option | why not |
| --- | --- |
| limit a switch's slack to its own mass | true, but it declares the mass too |
| leave out any switch without which the answer is `ok` | it would hide a flood that enters at one switch, and turn every fault of our own into a missing contributor |
| decide at the switch's own coordinator | with one switch at each coordinator, it knows neither the total nor the threshold |
| **leave it out if it more than doubles epsilon, has at most half of the traffic, and the traffic is inside the envelope** | built in `f2421b0`, and removed in `4704cc3` |
| keep it, and name it in the answer's reason | as before |

**The wrong guess** was that no working switch declares so much inside its envelope. It was tested only with declarations written by hand. [A review](runs/proof-reviews.md#exclusions) ran real meters: a flood of small packets
adds few bytes and exhausts a switch's counters, so the rule left out the honest switch and gave an `ok` answer without the victim. A liar can copy that declaration, so no rule on declarations can tell the two apart.

The rewritten `StolenKeyIT` then showed that the liar was not even named. Its part of the error was compared with the *busiest* switch's part of the traffic, so nobody was named once any switch had half. It is now compared with its own.

While writing this it turned out that the merge took a switch's sampling rate from each block, and the list of sampled switches from the seal. A liar could have made them differ, and left its mass in the total of an answer that
did not list it. The seal now decides both, and blocks no longer carry the rate.

### Pipelined bodies

The limit of 16 pipelined requests counted requests, and bodies were counted only once their request's turn had come. `FloodIT` now sends ten requests for `/metrics` and then a body of 256 kB, on 7,000 connections,
with no token. Within 4 s all 384 MB of direct memory were gone, and **they never came back:** the coordinator lived on, but two minutes later no port of it worked. By the symptoms, Vert.x keeps the buffers that it
has read behind a request in progress, and does not free them when the connection closes. Bodies are now copied to the heap first, and waiting requests count against the API's bytes. One connection with an endless body
behind a stream is held back by TCP, as it should be.

### Checks that can fail

`lab chaos --attack` runs an attacker beside the faults, and `lab check` has five more promises for it. All runs were on 4 cores of a 32-core AMD EPYC VM at a load of about 20, with
`--attack --live --seed 1201 --workload wide,switches=9,load=0.1 --queries 100`.

| code | faults | result |
| --- | --- | --- |
| `f2421b0` | `kill-leader,pause-switch,kill-switch,pause-leader,kill-all` | every promise held in 2,544 answers and revisions. The longest wait was 2,411 ms, since the attacker never seals |
| `4d83c57`, with the rate taken out of blocks | `pause-switch,pause-leader` | every promise held |
| `1178f7c`, with the new rules turned off by hand | the same | `FALSE_CLAIMS` broke in 3 of 3, `BOUND` in 467 of 1,981 and `EXACT_TOTAL` in 549 of 1,428. The last two come from the router that holds flows |

With the rules turned off, the two new tests of `StolenKeyIT` and the two of `AwkwardInputIT` failed too. All these runs still had the rule on declared errors, which the attacker in them does not touch.

## Input that is small and costly

The limits so far count bytes. This pass looked for input that costs far more heap or time than its bytes, mostly in the new pack of pairs and the partitioned merge.

### How

Someone who wrote none of the code read it, and attacked three coordinators with heaps of 384 MB on loopback. Three honest switches carried 1,000 bytes a second each, for a sum and a distinct count, so this says nothing of an attack beside full traffic.
The attacker held nothing, a viewer's token, or the key of a fourth switch whose certificate allows no sampling. Each attack ran for two epochs and more, once with an operator who explains a query every 400 ms (*still*), and once with one who submits and cancels (*churn*).
All shared four cores of a 32-core AMD EPYC VM at a load of 12 to 25, often with a second cluster or a build. "Wait" is the longest from a close to revision 0. The cutoff alone makes it about 1,800 ms. The script was not kept, and each fix has a test.

### What got through

| holding | attack | before, at `f167ded` | fix | wait after: still, churn | test |
| --- | --- | --- | --- | --- | --- |
| nothing | 8 pipelined requests, and then a body in 30,000 chunks of one byte | **out of memory**, twice in two runs | chunks are joined, and 512 within 8 kB close the connection | 12, 61 | `FloodIT` |
| | an unfinished request with 1,600 header fields of 3 bytes | **out of memory** | at most 100 fields | 55, 44 | `FloodIT` |
| a switch's key | 150,000 keys of one partition, with sums in the worst order for a quicksort (McIlroy, 1999) | the sort overflowed its stack at every attempt, and **the epoch's answer never came** | a merge sort | 1,944 and 1,934, sealed at 1,650 | `CostlyFramesIT` |
| | 1,900 packs of 530 bytes for no known measurement, each with 45,000 arithmetic-coded symbols | 2,689 ms, since the honest frames were in the same task | the quota counts symbols and pairs, wanted or not | 1,780 and 1,775, the cutoff | `CostlyFramesIT` |
| | any frames that make one task last over 240 ms | a coordinator left the view for 5 s, three times in one run | the probe for starvation runs whenever a thread is idle | no such change of view in seven later attacks | `WorkersTest` |

An eviction frees its bytes in the account at once, but closes its socket only after the thread's present round of reads. With chunks that took 200 bytes of heap for 6 on the wire, one round was enough: a histogram showed 715,000 live chunks, and 459,000 closes waiting.
Joining the chunks saved the heap, but the new test still failed, since parsing them kept an operator waiting over 2 s. Hence the limit on their number.

The packs cost about 31 ns for each symbol or pair, so the quota of 5 million is under 0.2 s. Sent as 4,096 packs they had delayed nothing, because a full batch is decoded before the close.
The older test of expanding packs had gone stale: its packs were in the layout before `33e44f7`, and were refused as malformed.

### What failed

Every process lived, every answer had the three honest switches, and no query was refused. Those marked * ran before the last two fixes.

| holding | attack | wait: still, churn |
| --- | --- | --- |
| nothing | a flood of ClientHellos at each coordinator's log port | 83, 122 |
| | 15 pipelined requests of 1,600 fields | 130, 21 |
| | the same with 98 fields of 72 bytes. One operator's request took 2.2 s, still | 55, 114 |
| | chunks of one byte with a false token | 90, 39 |
| a viewer's token | the same behind a stream | 61, 23 |
| | 15 pipelined requests with large headers, never read | 47, 28 |
| a switch's key | random messages at the log's and the peers' ports | 58, 24 |
| | * fragments of one byte, empty, nested, out of order, with an overlong length, and of the largest frame | 1,797, 1,934 |
| | the packs above, for a real distinct count | 1,794*, 1,807 |
| | 900,000 clustered coupons of one key, sealed at 1,650 ms | no valid run, 2,290 |
| | 900,000 pairs whose keys are all in one partition, sealed likewise | 1,805*, **2,670** |
| | 1.15 million keys over the threshold in one partition, sealed likewise | 2,251*, 2,484 |
| | exact coupons for a count that takes compact ones, sealed likewise | 1,673*, 1,702 |
| | * progress at the port's full rate, with extreme figures, 15,000 entries and 1,000 levels | 30, 29 |
| | * forecasts for the next epoch | 1,789, 1,798 |
| | * forecasts with random extreme figures and samples | 1,804, 1,794 |
| | * 5 MB of frames and no seal, while a coordinator is killed 1.5 s after a close | 2,264, 2,256 |

By reading, keys cannot be made to collide in a table or a sketch, since each merge draws its own seed. A switch knows only the seed of the partitions. Its 5 MB can bring the cutoff forward by at most 150 ms for each core of the view, and never before a healthy switch has reported.

### What is still open

- **A forecast of 999,000 pairs has the distinct count refused,** in 9 of 36 verdicts still and 8 of 35 with churn, as a sealed message [does](#what-still-gets-through). The three sums fit, and the refusal offers to leave the switch out. It was still refused a minute after the last forecast.
- A switch that fills one partition and seals just before the cutoff added up to 1 s to the merge, on one thread. Beside full traffic, or with a failure, that could pass the deadline. It was not tried.
- Frames that were sent up to 30 s ahead outlive a revocation. Spare copies do not name their certificate, so dropping them needs a change of the wire. ([That has been made since.](bugs/K-7-stolen-switch-key.md))

## The limits on a switch's claims, at `ef18d310`

- A claim is implausible if it is over four times any other's, and over 2 million records, 1 million flows or a 100 Gbit/s link's traffic in an epoch. `highwater status` names the switch. Queries that would run on it are priced for its claim, unless that is over 512 times those figures.
  For the others it counts as four times the next busiest. If the claim is true, list the switch in `admission.trusted_switches`.
- Only a certificate with a `--max-sampling-rate` can claim sampled input, or that ports are unknown. Any switch can claim flow records, and so have filters on TCP flags refused.
- The tuning of other switches leaves the largest switch out of its lower bounds, and caps it in its forecasts. It ignores progress that a switch's own statistics contradict.
- A switch that sends no statistics holds up admission for 6.5 s, at most once in five minutes.

Revocation discards the switch's statistics, and those of its frames that are in no answer yet. A query whose envelope has grown to over four times what the remaining traffic needs then gets a new version, which is priced afresh. It keeps its window, and at least the envelope that it was admitted with.
