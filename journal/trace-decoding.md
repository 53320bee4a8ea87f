# Decoding traces

## The problem

A switch has about 80 ns for each record, reading included, so the aim for IPFIX was 10 ns. A lab
process holds up to 4,000 readers and a lone switch must stay under 96 MB, so a reader may keep
neither a mapped file nor garbage for each record.

## What was chosen without measuring

- **No library.** The pcap and IPFIX libraries for Java that we know make objects for each packet or
  field, or need libpcap. None was benchmarked.
- **One 64 kB array and `FileInputStream`.** The longest IPFIX message fits, and a shorter file gets a
  shorter array. Mapped pages would count as resident, and an interrupt closes a `FileChannel`.
- **Skipping still reads everything.** A jump could miss a redefined template, which would make every
  later record silently wrong. So a skip reads each record's time and nothing else.

## What was measured

8 million records from the page cache, system calls included; median of 9 passes; JDK 17 on a
32-core AMD EPYC VM, shared with other work:

```
mvn -q -Dquick test-compile -pl traffic -am
java -cp core/target/classes:traffic/target/classes:traffic/target/test-classes org.highwater.traffic.DecodeSpeed
```

| ns a record | all IPv4 | a tenth IPv6, at random | the same, skipped | pcap, 54-byte frames |
| --- | --- | --- | --- | --- |
| offsets and masks in arrays, one loop for every template | 19.7 | 22.0 | 8.3 | 26.1 |
| **with `FixedLayout`** for the usual template | 9.8 | 14.4 | 8.2 | 28.1 (same code) |
| the same, with `-XX:TieredStopAtLevel=1` | 32.4 | 37.1 | 12.8 | 63.3 |

Both versions read any integer as the 8 bytes that end where it ends, under a mask, so reduced sizes
and absent fields cost no branch. The guess that this alone would reach 10 ns was wrong by a factor
of two. `FixedLayout` keeps the offsets in final fields, the row in a local, and finds TCP without a
branch; these were changed together, so their shares are not known.

The aim is met for IPv4 and missed for mixed traffic. Records in time order change template at each
IPv6 record, so a set holds about five, and the extra 4.6 ns is most likely two mispredicted branches
a set (reasoned, not profiled). The same would explain why skipping got no faster. A switch without
the optimising compiler would spend nearly half its 80 ns here.

## Checking

Every record of ten captures made by others is compared with tshark or ipfixDump (`RealCapturesIT`).
That found one real mistake: a Cisco router sends samplingPacketInterval *without* a space beside its
size and population, and the first reader called that rate unusable.

`traffic/fuzz 120` ran Jazzer for two minutes on each format, with a 256 MB heap and 5 s for an input:
6.6 million inputs for IPFIX files, 6.0 for pcap, 5.5 for pcapng, 1.9 for IPFIX and NetFlow datagrams
and 1.7 for sFlow. It found nothing. Inputs were at most 4 kB, so the sliding of the 64 kB window and
the cap on a file's templates were out of its reach; hand-written tests cover the window.
