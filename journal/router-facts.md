# Facts about a router are stated or proven

## The problem

Exports of real routers, taken from other projects' test files, were replayed to a switch for the first time. Five kinds of flow export gave wrong `ok` answers:

| input | answer |
| --- | --- |
| IPv4 in SRv6 | the inner address, with the outer protocol and bytes |
| IOS XE's samplers, stated in a domain of their own | ten times off, with `sampling_rate` |
| ipt_NETFLOW's sampling of whole flows | wrong in 6 or 7 epochs of 12 |
| Huawei's uptimes, in milliseconds that advance by whole seconds | 1,000 packets for 100 |
| a rising `ignoredPacketTotalCount` | 500 for 1,000, stated as exact |

In each, the exports held the evidence and nothing read it. Older bugs (I-5, I-34, I-37, I-38) took silence for a fact.

## What must be stated

`streams` and `edge_interfaces` are required for an exporter on another host, because no export can show them. Timeouts and rates are not, because options and records can.
For an exporter on the switch's own host both stay optional: it is nearly always one probe on one link.

**Deleting `KnownStreams` was planned, and not done.** Where `streams` is optional, or too low, a restart would again forget a silent stream, which is I-5's fixed half. The file also keeps softflowd's rare templates.
Taking one stream as the default was rejected too: it has the same hole after a restart. The recognition of softflowd stays for the same reason, since I-27's and I-36's fixes rest on it. The inspection of local probes in `/proc` is gone.

## Rates across domains

| option | result |
| --- | --- |
| one table for the router | RFC 5477 numbers selectors within a domain, so two line cards may give one number different rates. Both would be `missing`, or one scaled wrongly until its own options came |
| take any other domain's rate when the own has none | the same wrong scaling, for as long as options are apart |
| **take it only from a domain without traffic, or one that speaks for the system** | chosen. Any other domain's rate can only contradict `sampling_rate` |

The first form also lent a rate whose scope was one line card, and lent a sampler to records that named none although another domain's did. Both would have scaled an unsampled monitor, and now have tests.
An idle line card that has sent no template of flows still looks like a domain of options. A card that has its own template of rates takes nothing from others.

Systematic sampling (1 in every n) is still counted, though the bound assumes chance: it is the ordinary setting of Nokia's routers and of softflowd. It is listed as a limit.

## Whole seconds

Two stamps at different points of a second prove a fine clock. Requiring that proof is simplest, but an exporter that cuts its few flows on a timer never gives it, and is right.
So `StampResolution` believes equal phases only while a timer explains them. Its first form took a clock that was set back for a flow that had ended by itself, which an old test found.
Bounding the parts instead was not built. A record of 10 s is uncertain by a fifth of an epoch's part at each end, and a loss of unknown key of that size would degrade every answer of the fleet.

## Declared losses

A total's rise goes into the bound of every epoch since the statement before. Waiting for a covering statement always would make a router that states its totals every ten minutes `missing` for good.
So an epoch waits only if the statement is due in time, and needs one only while the totals are rising. The totals were first kept by stream, which never waited for a domain of options. They are now kept by router.
At a sampled router, an ignored packet may or may not have passed the sampler. Each is taken for a sample, which is the larger loss.

## Records from egress

The old rule counted records by their arrival, and had to allow a minute for one line card to empty its cache after another. By the records' own times no such allowance is needed: when an epoch is finalized, both cards have exported it.
Comparing packet counts was rejected without a trial. Multicast, mirroring and fragmentation add packets on egress, and two caches average a burst differently. Matching flows by key fails under address translation and sampling.
Presence by port, family and second survives all of those. A router that changes a port's family on the way out, and marks both directions, is `missing`. With two independent samplers, three runs of 199 epochs raised no false alarm.
The same check lets a router that marks both directions count without a list of interfaces.

## Found on the way

A router that repeats its flows' first start, and whose flows last under 25 s, was never late, and so was spread wrongly without a word. `RepeatedStartDetector` now proves it, and a stated timeout then takes the place of the setting.
Its first form took any record of a second for a candidate, and fired on flows that differ in a field which is not read.

## Results

26 generated routers each fed a real switch for 12 judged epochs, at `4619be83` and a load of about 100. None gave a wrong answer, and every control was `ok` in all 12.
Samplers in another domain were right in all. Half of a flow declared as lost was `degraded` and right. Flow sampling and whole seconds were `missing`.
Healthy routers with timeouts of 30 or 60 s are still `missing`, and one with options every 60 s is in half its epochs. One with options every 30 s lost 2 epochs of 12 in an earlier run.

The real exports in akvorado's and pmacct's tests were also decoded again. IOS XE's records got 1 in 10, 100 and 1,000 with no setting, over v9 and IPFIX. Huawei's and Cisco's IPv4 in SRv6 read as IPv6.
Of 13 files, only Huawei's was judged to be in whole seconds.

## Not done

Nokia's physical interface (element 252) is not read in place of the ifIndex. A list of logical numbers would then match nothing, and all traffic would pass for transit without a word.
