# Epochs from live exports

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

Held records lie in the fixed input buffer, 512 kB by default. They may not take its last batch, so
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

An epoch's packets vary around the 25,000 sent, because a flow counts whole where it ends. That is
what flow export means, and why the timeouts must be short.

## Sampling

A rate is never guessed. Routers send options less often than data, so "none stated, so unsampled"
would undercount a thousandfold for a while after each restart. The rate given for an epoch is the
coarsest of the last ten minutes, since a sampler that picked nothing was still sampling.

## What is still unseen

Packets that the kernel drops before tcpdump reads them, and flows that a router never metered. With
several exporters into one switch, one that has been silent for a minute is no longer waited for.
