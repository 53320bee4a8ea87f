# A recorded fleet as rough as a real one

## The problem

Recorded reports flatter the system. Their switches all seal on time, and their coordinators have whole cores. `kestrel` took 258 ms that way, and 920 ms with real switches on 46 virtual machines.
There the hosts withheld 10 to 33% of the coordinators' time, and among 4,000 switches some were always slow. A design that is tuned on smooth recordings would not notice what it waits for.

## The model

It has three parts, all seeded, and all on unless `--smooth` is given.

| part | rule | why |
| --- | --- | --- |
| a tail of seals | Each switch, in each epoch, is late by a Lomax draw with a scale of 15 ms and a shape of 3. | The longest of 4,000 is about 250 ms at the median, and over 500 ms in one epoch of ten. |
| always late | One switch in a thousand is a further 550 ms late. | That makes it `slow` by the contract. They are taken from the lower quartile of traffic, so that together they stay under 0.1% of it. |
| stolen time | Each coordinator is stopped for exponential bursts with a mean of 10 ms, a third of the time. | That was the most that a host withheld. |

The real run did not record each switch's seal, so the split between the first two parts is a choice. We worked the figures out from that run's median and range, and changed none after measuring.

A storm gets the same delays. The real storm lacked 16 to 79 switches in every first answer, but that is the switches' own shortage of time or uplink, which is a fault of the product ([K-43](bugs/K-43-storms-lack-the-busiest-switches.md)). Putting it in the model would make it a law of nature.

Time is taken with `SIGSTOP` and `SIGCONT`. A real host stops single virtual processors, which a real-time spinner on each core would resemble more. We did not build that: it needs root, and Linux would move the coordinator's threads to a free core, which it cannot do under a host.

## The fit

`lab bench --profile kestrel --recorded --coordinators 5 --oracle-seconds 0 --seed 640213 --warm-up 5`, at `558cea73`, on a quiet 32-core AMD EPYC VM, one run each. It admitted 492 queries.
A wait is until an epoch's last answer was read, as a median and a range. No answer was wrong or missing, and every measured epoch had all switches.

| | recorded | real switches, at `2fe60105` |
| --- | --- | --- |
| one site, `--smooth`, 8 epochs | 274; 243 to 545 ms | |
| one site, rough, 13 epochs | **907**; 811 to 1,220 | **920**; 753 to 1,710 |
| three sites 90 ms apart, rough, 13 epochs | **1,865**; 1,662 to 2,438 | **1,656**; 1,275 to 3,157 |
| one site, `--late-ms 1500`, 5 epochs | 1,900; 1,739 to 2,055 | |

The medians are within 2% and 13%. The model's range is narrower at both ends, partly because its always-late switches put a floor under every epoch.
In three sites the first three epochs of the warm-up lacked up to 45 switches. The coordinators used 26 to 30 CPU-seconds an epoch, against 47 on the real machines, whose overlay network shared their cores.
