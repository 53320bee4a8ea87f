# Intake and floods beside nfdump, pmacct and FastNetMon

All figures are of `9d623d603`, and "before" is its parent, `085af293b`. The traffic was generated, and sent live over loopback. The peers are Debian's nfdump 1.7.1, pmacct 1.7.7 and FastNetMon Community 1.2.4.

## One core's intake

```sh
java @deploy/jvm/common.options @deploy/jvm/routers.options -cp 'lab/target/lib/*' \
  org.highwater.lab.micro.InputBenchmark --workload dense,switches=2,seed=7731 \
  --only 'SELECT dst_ip HAVING SUM(packets) > 10000 WITHIN 20%' --input IPFIX --load 0.1 --epochs 9
```

The rows have `--input IPFIX` or `SFLOW`, and `--load` 0.02, 0.05 or 0.1. The peers ran with `--epochs 4` and `--rival NFDUMP` or `PMACCT`. Highwater and pmacct count packets by destination, and nfdump only stores the records.

The machine was an otherwise idle virtual one, with 32 cores of an AMD EPYC and `net.core.rmem_max` at 4 MB. The two commits alternated, three times each. A run had eight lanes at once, each with four cores and a network namespace, in which a peer followed Highwater.
Each figure is one run's nanoseconds of processor time for a record, as the mean of its last three epochs.

| records a second | Highwater, `routers.options` | the same, with the JVM's threads | Highwater, `switch.options` | nfcapd or sfcapd | nfacctd or sfacctd |
| --- | ---: | ---: | ---: | ---: | ---: |
| IPFIX, 240,000 | 450, 447, 460 | 491, 495, 509 | 540, 633, 609 | 361, 363, 352 | 1,030, 1,150, 1,130 |
| IPFIX, 1.2 million | 339, 357, 315 | 376, 395, 350 | 417, 393, 384 | 281, 261, 265 | 806, 772, 848 |
| sFlow, 240,000 | 655, 649, 646 | 705, 702, 696 | 855, 860, 779 | 927, 930, 897 | 1,618, 1,744, 1,794 |
| sFlow, 600,000 | 581, 558, 517 | 606, 580, 550 | 636, 694, 674 | 843, 767, 796 | 1,610, 1,626, 1,619 |

| before | `routers.options` | `switch.options` | nfcapd or sfcapd | nfacctd or sfacctd |
| --- | ---: | ---: | ---: | ---: |
| IPFIX, 240,000 | 780, 725, 774 | 1,268, 1,132, 1,045 | 666, 374, 311 | 2,725, 1,094, 952 |
| IPFIX, 1.2 million | 658, 615, 592 | 1,018, 1,224, 994, with drops throughout | 594, 308, 274 | 845, 785, 770 |
| sFlow, 240,000 | 1,057, 1,000, 1,000 | 1,399, 1,274, 1,258 | 1,513, 991, 818 | 3,158, 1,608, 1,582 |
| sFlow, 600,000 | 841, 789, 808 | 1,137, 1,237, 1,031 | 1,205, 838, 708 | 2,068, 1,547, 1,386 |

With `routers.options`, Highwater has 0.7 to 0.8 times nfcapd's speed, 1.4 to 1.5 times sfcapd's, and 2.2 to 3.1 times pmacct's. **The aim of twice nfdump's is missed** ([why](../intake-path.md)).

- The new code dropped no datagram in the timed epochs. **While it was cold it dropped up to 28,000 with `routers.options`, and 62,000 with `switch.options`.** nfdump dropped none, and sfacctd up to 5,300.
- The peers were slower in the very first run, for no known reason.
- Each IPFIX record is one packet. Flows that span epochs cost the collector about 1.8 times as much.
- pmacct's writers, and any loss in its own pipe, are not counted. This benchmark does not check the answers.

## From a flood's start to a webhook

```sh
./highwater lab flood --dir DIR --input SFLOW --switches 16 --tries 10 --seed 7731
```

The seeds were 7731 to 7733. Highwater alternated with `--fastnetmon 5`, which is FastNetMon's default time of averaging. The runs with `--fastnetmon 1`, its least, came ten minutes later.
All processes shared four cores of a busy Xeon, at a load of 30 to 45 on 32 cores, and up to 80 before the last three runs. A flood has ten times the threshold. The standard mix was not installed.

| milliseconds, for each run | concentrated: median | longest | spread over 16 routers: median | longest |
| --- | ---: | ---: | ---: | ---: |
| Highwater | 841, 828, 808 | 1,039, 1,025, 914 | 825, 822, 824 | 1,216, 948, 1,119 |
| FastNetMon, averaging 5 s | 1,137, 1,272, 1,252 | 1,580, 1,486, 1,594 | 1,197, 1,127, 1,020 | 1,561, 1,616, 1,561 |
| FastNetMon, averaging 1 s | 716, 596, 1,102 | 1,142, 1,072, 1,167 | 550, 620, 491 | 1,051, 988, 847 |

Both found every flood within 2 s, and no notice of Highwater's was false. Highwater is 0.2 to 0.4 s sooner than FastNetMon's default, and mostly 0.1 to 0.3 s later than its fastest setting.
Its three coordinators took 1.1 to 1.3 cores in these short runs. The time to a BGP route was not measured.
