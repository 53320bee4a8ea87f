# The inputs after the stated facts

A model that had not written the code played scripted routers and real probes to real switches, once each. The runs had three shared cores, at a load of 30 to 90, and up to four clusters ran at once. They predate the two fixes below.

## What held

- Ten real capture files gave the same records and counters as at `2fe60105`.
- A pipe with live IPFIX, replayed IPFIX or a replayed pcap was right in 6 epochs of 6. So were real softflowd and pmacct.
- Minimal IPFIX, NetFlow v9, NetFlow v5 with only an input, and sFlow taken at its input contributed as before.

## What changed on purpose

These contributed at `2fe60105`, and are now `missing` without `samples_packets_once`: flows with an output and no direction, and sFlow whose sampler is the device or another port, or that names no ports. The scenes of I-101's floods and of I-117 are right with that line, and I-116's with `all_monitors_sample`.
NetFlow v9 that is sent once a second, with uptimes that are all whole seconds, is now `degraded`.

## What failed

[G-231](../bugs/G-231-stale-rate-before-first-options.md) and [G-232](../bugs/G-232-port-counted-again-at-a-bundles-member.md).

## Six wrong answers with gaps in sFlow's sample numbers

An earlier run listed 972 to 980 for 1,000. The feeder sends each epoch's last 20 samples 50 ms before the close, and on busy cores it was up to 26 ms late. Delaying that send by 60 ms in every fourth epoch gave the same figures, and 6 of 12. In all 24 traced epochs the switch counted exactly what was sent in them. So the feeder is the likely cause, though the first run has no record of its sends.
