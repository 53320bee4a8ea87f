# A review of the structure, by someone who wrote none of it

The review began at `8f043f1`: 594 Java source files and 52,400 lines, without tests. It followed one
packet and one query through the code, read the opening comment of every class in `agent`, `coordinator`
and `wire`, and read the four longest classes whole. The whole tree was searched mechanically for circles,
repeated runs of six lines, unused names and libraries, and classes of the same name. It was not a reading
of every line, nor a search for bugs.

## Found

Both ways run in one direction: [eight steps for a packet, five for a query](../ARCHITECTURE.md). The report
path and the saved state meet only in the four types of `coordinator.catalog`. There was no circle between
packages or modules, and `ArchitectureTest` already forbade one. No dead class or method was worth removing.

The faults were those of parts written side by side: 33 class names were used more than once, and the
same small job was done in several places.

## Mended

| found | mended |
| --- | --- |
| `SumCounter`, 414 lines, counted, kept the account of error, and rounded | `SumCounter` (255), `SumCredit`, `SumReports`. All that a summary declares as spent now changes in one class |
| `Uplink`, 388 lines, ordered coordinators, chose a home, and sent | `Uplink` (296), `Routes`, `Sender`. One constant had stood for two timers; each has its own |
| `Mesh` also counted voters and kept the cluster's time | `Majority` |
| *frame* and *connection* meant other things in the log's transport | `LinkMessage`, `LaneCaller` |
| *report* also meant a benchmark's result and the checker's text | `Scorecard`, `VerdictText` |
| the coordinator had two each of `Answers`, `Limits`, `Membership`, `Requests`, `Roster` and `Verdict`, and a `Gate` unlike the switch's | `AnswerReads`, `TokenLimits`, `MemberSteps`, `LeaderRequests`, `RaftMembers`, `StartDecision`, `Authorizer` |
| the lab reused `Tally`, `Contribution`, `Spread`, `Table`, `Watch`, `Simulation`, `Cluster` and `Outcome` | each has a name of its own |
| `host:port` was parsed in three ways in the product | `wire.config.Addresses` alone |
| the lab declared HdrHistogram and never used it | dropped |
| 2 of 80 packages said what they are for | all do |
| the docs spoke of *the contract* without saying what it is | [defined](../docs/guarantees.md) |

**How we know that the three splits changed nothing.** The simulation is deterministic, so it can be compared
before and after. `./highwater lab sim --seeds 1-200` gave the same count of checks for each invariant, and no
failure. The `--trace` of seeds 1 to 10 was the same byte for byte. A four-switch `lab study admission`, and
the first ten rows of `lab study policies`, which fill the counters, gave the same figures. Speed was not
measured again; the loops that run for each record were not touched. The renames and the parsing of addresses
were checked by the compiler and some unit tests, not on real processes.

## Left

- **Four classes are over 300 lines:** `Mesh` (344), `Ingest` (331), `Switch` (327) and `PairSampler` (306).
  `Mesh` would next lose its placing of shards.
- **Fifteen class names still occur twice,** never twice in one module of the product. Nine pairs are across modules. Six are
  inside the lab, where faults on real processes and simulated ones each have a `Fault`, `FaultKind`,
  `Findings` and `Saved`.
- **Two words for a switch:** the API and `DeviceSet` say *device*, and the module is `agent`. The API's word is
  fixed, and `switch` cannot name a Java package.
- **`lab sim` and `lab simulate`** are different things: faults in virtual time, and studies of policies. The second is now `lab study`.
- **Two transports between coordinators,** `wire.link` and `coordinator.log.link`, each put TLS and lengths on
  Netty. The second, with its own appender, [replaces Ratis's](log-transport.md), and is the largest piece of
  hand-written code that a library also offers.
- **Hand-written on purpose:** `SumTable` and `KeyTable` are hash tables for the hot path, and `Pacer`
  is a sliding window and not a token bucket. The client's 80-line `EventParser` could be a library's, at the
  price of the client's only dependency beyond `core`.
- **Four runs of identical lines.** `SumTable` probes IPv4 and IPv6 in two loops, in the hot path. The simulation
  counts a switch's bytes apart from the product, which it checks. The other two are argument lists in the lab.
- **The command line carries the lab.** `ConnectionOptions` finds a local lab through `lab.launch`, and the
  launcher names the command's main class in a string. So operators install the lab's jars too.
- **`agent` has few tests of its own.** Its counting and its uplink are tested from `lab`, so
  `mvn test -pl agent` proves little.
