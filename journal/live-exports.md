# Epochs from live exports

**Outcome.** A flow record is spread over its duration, and the switch waits 17 s for it, in a buffer that grows with the rate. Routers with timeouts of up to 15 s then need
no settings, and their switch is in a revision 18.5 s after the close. The first design, below, counted a flow whole where it ended and asked for timeouts of a second, which
routers do not have. [Long flows](#long-flows) says what replaced it. A router counts only once [its timeout is known](#a-timeout-that-nobody-stated). Samples have [their own page](sampled-input.md).

## The problem

A switch measures one epoch at a time, and seals it on seeing a record of a later one. Routers export
flows seconds after they end, in no order, over UDP. In the Cisco NetFlow capture that the tests read,
single-packet flows leave 15 s after their end, and datagrams are out of order and missing. Fed
straight in, such records would give answers that are too low and say `ok`.

## Order (reasoned, not measured)

| option | why not |
| --- | --- |
| measure two epochs at once | halves the counters of every switch, for the sake of some |
| sort by time within the export delay | needs a heap, and the switch cares only about the epoch |
| always stamp by arrival | breaks the rule that a record belongs to the epoch of its own time |
| **pass the open epoch on at once, and hold only later ones** | chosen |

Held records lay in a fixed input buffer of 512 kB. They may not take the last of the buffer, so
an overflow spoils the epoch that waits and not the one about to be sealed. Stamping by arrival
remains, by name, for routers whose timeouts are longer than any usable delay.

## Loss

A lost datagram shows only in the next one's sequence number. If an epoch were sealed by the clock,
the loss of its last datagram could show too late, and a dead exporter would report an idle link for
ever. So an epoch is settled only once each exporter has been heard after the delay. A property test
drops and repeats datagrams at random, and checks that each epoch called complete holds every
exported record exactly once.

Sequence numbers were less standard than expected. softflowd 1.1.0 includes a message's own records
in its number and leaves options out: 23, 54, 57 for messages of 23, 31 and 3 flows, which ipfixDump
calls out of sequence. Accepting either way of counting at each message would hide a loss whenever
the sizes happen to match, so `FlowSequence` keeps only the ways that the stream has not contradicted.

## Real programs

UDP packets were sent over a veth pair for 23 s, and read at once by tcpdump into a pipe and by
softflowd (`-t maxlife=1 -t expint=1`) into listeners, with the commands of
docs/how-to/traffic-sources.md. 32-core AMD EPYC VM, shared with other work.

| source | packets a second | result |
| --- | --- | --- |
| tcpdump | 200, and 5,000 | every packet counted; sealed 1 to 8 ms after the close, or 290 ms on a silent link |
| softflowd, delay 2 s, waiting 1 s more | 200 | exports came in bursts many seconds apart; 842 IPFIX records were late, and no epoch was called complete |
| the same | 5,000 | none late, but every other epoch was lost to silence |
| softflowd, delay 4 s, waiting 3 s more | 5,000 | none late; complete from the second epoch after its first export until the traffic stopped; sealed 4.2 to 5.4 s after the close |

The first guess, a second of patience, was wrong: `expint=1` makes softflowd speak every 2 s. It is
now 3 s, which costs time only while an exporter is silent. The lateness at 200 packets a second looks
like libpcap waiting to fill a buffer; that was not confirmed.

An epoch's packets vary around the 25,000 sent, because a flow counts whole where it ends. That was
the fault that spreading later fixed.

## Sampling

A rate is never guessed. Routers send options less often than data, so "none stated, so unsampled"
would undercount a thousandfold for a while after each restart. The rate given for an epoch is the
coarsest of the last ten minutes, since a sampler that picked nothing was still sampling.

## Long flows

With a router's shortest active timeout, 10 s, a steady 8 Gbit/s read as 16 in every other epoch, `ok` and within 2%. The queue of 8,192 records overflowed at 5,000 records a second.
Every test had used timeouts of a second, so none saw it. `AwkwardInputIT` now fails at `3041888` on this.

| how long to wait | why not |
| --- | --- |
| 2 s, and abstain on seeing a long record | the epochs before the first such record are already published, and wrong |
| learn the delay from the records | the same: short flows come at once, and say nothing of the long ones still held |
| leave a new exporter out for a minute | a 60 s timeout would be caught, but every restart would blind its router for that long, and 30 minutes is also a usual default |
| **17 s, raised up to 25 s by what is seen or stated** | chosen. A longer timeout is still wrong until its first record or options arrive |

These were reasoned, not measured. After a record that is too late the switch stays out for twice its age, since the same flow's next record will be as late.

A record is split when it arrives, and each part is stored in about 23 bytes, against 68 in the old queue. The parts go into buckets of 250 ms, because the switch paces its reports by
the records' times, and one part stamped at the close would make it think that the epoch was over. 200,000 records a second of 10 s each are 3 million parts an epoch, and took 152 MB
(`RouterExportsIT`, which checks that the total is exact). The buffer is outside the heap, whose collector stops the listener too.

| 3 cores of a 32-core AMD EPYC VM at a load of 15 to 20; one coordinator; 12 epochs | admitted | `ok` | wait: p50, max |
| --- | ---: | ---: | ---: |
| replayed | 240 | 100% | 55, 85 ms |
| live: the first answer, from the four switches on pipes | 233 | 100% | 43, 66 ms |
| live: the revision with all eight | 233 | 100% | 18.5, 18.6 s |

The commands were `lab bench standard` and `lab bench live`, each with `--workload kestrel,seed=504954,switches=8,load=0.5 --coordinators 1 --epochs 12`. The first answer is quicker than the replayed one only because it has half the switches.
An earlier run of `live` on `wide,switches=8` failed its criteria: 3 answers of 2,088 were degraded, of distinct counts beyond their envelope. Both runs then also asked for the whole mix to be admitted, which
eight switches do not carry even when replayed, and the scenario no longer asks it.

An attack of 40 Gbit/s that began a second before a close fired a 10 Gbit/s alert after 24.5 s. softflowd with `maxlife=10`, as IPFIX and as NetFlow v5, read exactly the 25,000 packets an epoch that were sent.

Waiting 17 s made the 3 s of patience with a silent exporter too short for one that has a single flow, and speaks every 10 s. It now lasts until 28 s after the close.

## A timeout that nobody stated

A router with a timeout of 60 s or 30 minutes exports its short flows on time, and holds the attack. Its answers were `ok` and too low until the first long record came. No wait can close that, since a
router that holds nothing looks the same. So a flow exporter now counts only once its active timeout is known.

| evidence | verdict |
| --- | --- |
| the operator or an options record states it | taken. Alone it would need a setting for softflowd and for NetFlow v5 |
| a minute, or many records, without a late one | rejected: it is no evidence against a timeout of 30 minutes on a link whose first long flow is the attack |
| a long record that is exported as soon as it ends | rejected: a FIN or a full cache does the same |
| flowEndReason says "active timeout" | sound, but not built. Any exporter that sends it also shows the next kind |
| **two records of one flow, of the same length and back to back** | taken, from 4 s up. Below that, any two lengths agree within an exporter's 2 s of jitter |

The second record comes at most 30 s after a flow starts, and an epoch may wait until 28 s after its close. So even an attack that is its router's first long flow loses no time with timeouts of 10 s: in `RouterExportsIT` it fired after
24.2 s, against 24.5 before. **The price is that a router with no long flow at all is `missing`** until `active_timeout_ms` is set, and says so. That setting used to shorten records too, which turned a wrong statement into
wrong rates. Shortening is now a setting of its own.

`LongFlowTest` had a case with a timeout of 60 s all along, and it passed, because it asked about each epoch afterwards. By then the late record had spoiled the epochs that a switch would already have reported. The new property judges each epoch
when it is finalized.

### Uneven flows

2,000 slow flows that expire together read from 3,760 to 4,200 packets a second for a steady 4,000. This was left as it is. The true value of an exported flow is *defined* by spreading it evenly, and the answers are exact for that. A bound on what really
flowed would have to let each record's packets fall anywhere in it, so a steady 8 Gbit/s in records of 10 s would read "0 to 32", and no alert could use it.

### A restart on another port

Templates belong to a source port, so a restarted exporter was a second stream, and the dead one was waited for through 12 epochs. Now a new stream supersedes those with the same address, version and domain, until they speak again.
Ignoring the port was rejected, because two exporters on one host would then spoil each other's sequence numbers for good.

## A record from the future

A pipe's switch takes a record of a later epoch as proof that the open one is complete. One record stamped 20 s ahead thus gave three `ok` answers with a total of 0. Such a record is now dropped, and
the present epoch given up. A record that is ahead by less than the second that clocks are allowed can still make the switch seal early, so one that follows it out of order gives up its epoch too.
Holding early records aside would have kept a replay through a pipe working without `shift_ms`, but a burst of them that filled the queue would have blinded the switch again.

## What is still unseen

Packets that the kernel drops before tcpdump reads them, and flows that a router never metered. With
several exporters into one switch, one that has been silent for a minute is no longer waited for.
