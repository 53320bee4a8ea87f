# Answers from routers' packet samples

**Outcome.** Sums and shares are answered from sFlow, IPFIX 315 and sampled flow records, with the sampling inside the bound. At 1 in 1,024, "over
10 Gbit/s" achieves an epsilon of 0.11 to 0.12 while 0.1% of datagrams are lost; it was 0.36, and ten epochs in twelve had no data. What samples cannot give is refused.
A sampled switch that would degrade a sum whose traffic it never sees is [left out of that answer](#traffic-that-a-sampled-switch-never-sees).

## The problem

A trial as an operator would use it, with sFlow at 1 in 1,024, found four things. Admission said that "over 10 Gbit/s within 10%" fitted, and every answer was then
degraded at 36%. Shares were refused for the whole network. A 1 Gbit/s query that was fed by an unsampled switch went to 186%. And one lost datagram voided the router's epoch.
`AwkwardInputIT` reproduces the first on real processes, and fails at `3041888`.

## Tightening the bound

A 1 in n sampler is threshold sampling at n times the packet's size, which the bound for sums already covered. It was loose in two inputs. The figures are for 10 Gbit/s
at 1 in 1,024, at a router with four times that traffic (`SampledSumBoundTest`).

| what the bound knows | epsilon |
| --- | ---: |
| packets have up to 9,216 bytes, and the traffic is under 2⁶² | 0.36 |
| the traffic is bounded from the samples | 0.25 |
| **and packets over 1,500 bytes are bounded apart, from their own samples** | **0.11** |

Taking the largest sampled packet for the largest packet was rejected, since it is not true: a few jumbo frames go unsampled. Requiring the operator to state the MTU
was rejected as the default, since the default is what gets tried. Setting jumbo frames aside is proven, and costs 0.013 here. `max_packet_bytes` removes even that.
A sampled *flow* record of several packets does not show their sizes, so it counts as possibly jumbo, and there the setting is worth a factor of two.

The same step, setting a class aside, serves for a sampled switch that saw none of a query's traffic, and for one router that samples more coarsely than the rest.
A mixture bound, with a term of Bennett's for each class, was considered and not built: it gains only while a class is smaller than the threshold, where setting it aside is nearly as good.

**What remains.** A sampler that picked nothing may have missed about 17n packets, and no true bound can say less. For 1 Gbit/s at 1 in 1,024 that is an epsilon of 0.13, or 0.02
with `max_packet_bytes: 1500`. So a query for 1 Gbit/s within 10% needs that setting or a `device` filter, and admission offers the filter.

## Traffic that a sampled switch never sees

That refusal was still wrong for the operator: 1 Gbit/s to one address, which entered at an unsampled switch, was offered an epsilon of 0.8.

| option | why not |
| --- | --- |
| take no samples to mean no traffic | a wrong `ok` answer about 17n packets |
| add the `device` filter at admission | the query would stay blind to that router when an attack moved there |
| leave sampled switches out whenever they degrade the answer | the same |
| **leave them out of an answer only while they sample none of its traffic** | chosen. When they do sample some, the answer has it and is `degraded` |

The choice depends on the samples, so the answer without them gets a quarter of δ, and the keys of the answer with them half in place of three quarters. Admission takes such a query only if its traffic has been seen elsewhere, and would have been
seen five times in the sampled switches' statistics. Its envelope says `covers_sampled_input: false`. Distinct counts are still refused, since a scan is just what samples miss.

## Follow-ups

The console's follow-ups ask for 2% of a key's traffic, and took admission's offer if that was refused. For 20 Gbit/s at 1 in 1,024 the offer was 80%. A share is planned for three quarters of the traffic, its total is itself
an estimate, and the follow-ups kept an epsilon of 0.25. They now ask for the lowest *rate* that fits at 0.5. That was 1.6 Gbit/s, or 8%, and `ConsoleRevisionsIT` sees vectors of 2, 7 and 11 Gbit/s listed. A rate also stays `ok` when the attack ends.

## Lost datagrams

| option | why not |
| --- | --- |
| void the epoch | 0.1% loss of 500 datagrams a second voids 92% of epochs |
| count lost samples by each sampler's own sequence numbers | exact, but a quiet port shows its gap only after the epoch is sealed |
| charge 18 samples of 9,216 bytes for each datagram | 0.014 of epsilon each, so three losses degrade the answer |
| **charge 18 samples of 1,500 bytes, and treat the loss of jumbo samples as more sampling** | 0.002 each. It assumes that loss does not single out jumbo frames |

The first three rows are computed, not run. A switch that has lost much is `missing`, because its gap would cost every other switch's traffic its accuracy.

## Who spends the error

The first plan was only to compute the wider bound. But switches spend up to 0.69 of a query's epsilon on dropping and rounding counts, so sampling would have had to fit into the
rest: 10 Gbit/s would have needed an epsilon of about 0.4. Making only the sampled switches frugal does not help a fleet in which most switches are not sampled. Making the whole fleet frugal
makes every query pay for one router. So admission decides for each query what part of its epsilon is left to the switches, saves that with the envelope, and prices the query by it.
For a query that was admitted earlier, a sampled switch spends a tenth of its error budget.

## Checked

`RouterExportsIT`, on 3 cores of a 32-core AMD EPYC VM at a load of about 20: 41 Gbit/s in 1,400-byte packets, sampled at random, with 0.1% of datagrams lost. In ten answers and revisions of each,
"over 10 Gbit/s" achieved 0.113 to 0.123 of the 0.15 asked, and a share of 25% achieved at most 0.18 of 0.25. `LiveTrafficIT` has pmacct as the agent. The test captures of the Akvorado project were decoded once by hand:
all four with IPFIX 315, and the one with NetFlow v5, gave records, and the first record of one of each kind agreed with Akvorado's own test or with tshark.
