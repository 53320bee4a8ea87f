# Reviews of the structure, by people who wrote none of it

There have been three. Each uses the names and sizes of its time; [the third](#the-third-review) has the latest.
They were followed by [a stranger's trial](#a-strangers-trial), and [a second](#a-second-strangers-trial).

The review began at `8f043f1`: 594 Java source files and 52,400 lines, without tests. It followed one
packet and one query through the code, read the opening comment of every class in `agent`, `coordinator`
and `wire`, and read the four longest classes whole. The whole tree was searched mechanically for circles,
repeated runs of six lines, unused names and libraries, and classes of the same name. It was not a reading
of every line, nor a search for bugs.

## Found

Both ways run in one direction: [eight steps for a packet, five for a query](../../ARCHITECTURE.md). The report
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
| the docs spoke of *the contract* without saying what it is | [defined](../../docs/guarantees.md) |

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
  Netty. The second, with its own appender, [replaces Ratis's](../log-transport.md), and is the largest piece of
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

# The second review

Five people then worked side by side on speed, cost and faults, and added about 11,000 lines to `1aeadbe`. Another
reader who wrote none of it followed both ways again as far as they had changed, read the opening comment of
each new class, and read about thirty classes whole, in `agent`, `merge`, `admit`, `publish` and `ingest`. The compiler's symbol tables were
searched for members and parameters that nothing reads, and the documents for names that no longer exist. It
was quick, and not a search for bugs.

## Found

The packet's way still has eight steps and the query's five, and there is still no circle. Almost nothing was
dead: what had been replaced had been deleted. The faults were again those of parallel work. `agent.count` had
grown to 31 classes and 4,100 lines, and five words had each been taken twice.

## Mended

| found | mended |
| --- | --- |
| `agent.count` selected, counted sums, sampled pairs, kept budgets and sampled traffic for admission | `agent.select` (6 classes), `count.sum` (9), `count.pair` (7), `count.account` (4) and `agent.census` (4), with `Meter` alone in `count` |
| the pairs' filters held the whole `SumCounter` to read one number | they are given the number. `ArchitectureTest` now keeps sums and pairs apart, and `select` away from all counters |
| a `Sieve` that *sifts* in the switch, and another in the merger | the merger's is a `Sketch` |
| *tally*, `Search`, `AddressIndex` and `Timetable` each meant one thing in the switch and another in the coordinator | `merge.KeyCounts`, `classify.V6Search`, `admit.AddressOrder`, `admit.StudySchedule` |
| `PairSampler` was opened in two calls and closed in two | one each |
| how full a sweep leaves the table was written in the switch and in admission, and what makes a switch *busy* in three places | `Budgets.FULL_AFTER_SWEEP`, `SwitchCensus.BUSY_RECORDS` |
| `Fit`, 318 lines, also worded refusals | `Shortage` |
| an unread field, a dead assignment, a second `TCP`, a hand-made thread factory | gone |

The split has a price: about 115 declarations became public, among them the arrays of `Selection`.

**How we know that it changed nothing.** The commit, `c631305`, was compared with its parent, `7e32d04`. `./highwater lab sim --seeds 1-100`
gave the same count of checks and no failure, and the `--trace` of seeds 1 to 10 was the same byte for byte. So were the tables
of these two, which fill the counters and the uplink, apart from one line of timings:

```
./highwater lab study envelope --workload wide,seed=1,switches=8 --epochs 1 --unchecked
./highwater lab study admission --workload wide,seed=1,switches=4 --epochs 1 --unchecked
```

Speed was not measured again; the loops that run for each record were moved and not changed.

## Left

- **Three classes are over 300 lines:** `Switch` (339), `SumTable` (330) and `SumCounter` (317). `Switch` would next
  give its choice of when to read to `Timetable`, and `SumCounter` its staging of updates to `SumTable`.
- **Three packages have 25 to 30 classes:** the coordinator's `api`, `admit` and `log`. `admit` is the next to
  split, into surveying, costing and deciding.
- **Nineteen class names occur twice.** All but `Reply` (client and API) involve the lab or the command line.
- **Packed items are decoded by hand.** The shifts and masks of `Selection`'s lists recur in the loops that read them.
  Those run for each record, so they were left until a change can be timed.
- **`Meter` knows the order** in which a dozen parts must be opened. Only a comment on `Outlook.open` says that it matters.
- **`Publisher` names its occasions in strings,** which are both a metric's tag and something that it compares.
- **`lab.policy.VirtualSwitch` has its own copy of `Timetable`'s moments,** rounded to its steps, and lacks those of the
  heaviest switches. Studies in virtual time therefore tune those less often than the product does.
- **Hand-written on purpose:** `Crossing` searches whole numbers and must know on which side it ends, and `BitSink` has
  no equal among the product's libraries. `Huffman` only wraps zlib.
- **The two transports, the two words for a switch and the lab's jars in the command line** are as the first review left them.

# The third review

Six people had worked side by side since `748c5cc`. A reader who wrote none of it read most of the new classes of `agent` and `coordinator`
whole, and the changes to `wire`; not those to `lab`, and little of `admit`. The tree was searched mechanically for circles, repeated lines, unused names,
classes of the same name, broken links, and metrics and settings that the reference lacks. It was not a search for bugs.

## Found

The two ways still have eight steps and five. There was no circle, no broken link and no dead code worth removing. The one fault that
mattered was outside the product: **two of the eight defects in `lab/defects` no longer applied**, so `lab/plant` would have stopped at them. Only a line in
`CONTRIBUTING.md` had guarded against that.

## Mended

| found | mended |
| --- | --- |
| the patches `2-on-time` and `5-refused` | they apply again, and `.ci/run` checks that all do. They were not planted and run again |
| the coordinator had two each of `Ration`, `Outbox` and `Receipt`, and shared `Packing` with the lab | `admit.Portion`, `alert.Deliveries`, `peer.Custody`, `admit.PackedKeys` |
| *advance* was a switch's report and a merger's first reading; *lend* was of credit and of counters; *overflow*, *vouch* and *ahead* each had a second meaning; *spill* was another word for reporting early | `ShardMerge.workAhead`, `SumCounter.cede`, and other renames. [The word list](../../docs/glossary.md) has the new words |
| `lab.micro.Rehearsal` did not say what it is | `LoneSwitch` |
| a merge's occasions were strings | `Occasion` |
| `QueryBook` (302 lines) also worded quotas, and `CollectorTest` (319) also tested sFlow | `QuotaUse`, `SflowCollectorTest`. No Java file is over 300 lines |
| six tests each wrote a clock, and three a search for a program | `Clock.of`, `Installed` |
| the timers' table lacked seven timers, and the reference two events and the values of `occasion` | added |

**How we know that it changed nothing.** The commands of [the second review](#the-second-review) were run before and after, at `e8669c8`, with 40 seeds and not 100.
Their output was the same byte for byte, apart from the line of timings. In the code that runs for each record only names changed, so speed was not measured again.

## Left

- **`SumTable` has exactly 300 lines,** and three places write out the same draw below a bound. Both are in the hot path, where `switch.options` limits
  the depth of inlining, and a change could not be timed on a busy machine.
- **Overload has six words:** *congested*, *crowded*, *short*, *pressed*, *overloaded* and *strained*. They are six conditions, now named in one table,
  but kept in five classes, and `ReportNode` and `Publisher` combine them in three ways. One class should own them. That would change code whose only real test is a long run.
- **`LoneSwitch` has its own moments** for progress and tuning, not `Timetable`'s. Changing them would move the figures of the packet path.
- **`admit`, `api` and `log` have about 30 classes each,** and twenty class names occur twice, none twice in one module of the product.
- **Hand-written on purpose:** `RadixSort` sorts by a range of bits, and reuses its spare array.

# A stranger's trial

At `f167ded3`, an engineer who knows streaming systems and had not seen the project tried three things, before reading the journal or the glossary.
The same engineer then fixed what had been in the way, so **the fixes have not been tried on a second stranger.**

## 1. Reading the README and the design

**Passed.** The problem, both algorithms, the merge and the promises could be restated from those two pages, and the worked example's arithmetic holds.

| in the way | now |
| --- | --- |
| the README used *key*, *counter*, `@customers`, *replayed*, *full link* and *timeouts* without saying what they are, and gave `WITHIN 25%` no numbers | defined or linked |
| "six collapse" (six what?), and "a few large shares of all traffic" | reworded |
| the design used *count-min filter*, *cut* and *coupon* undefined, and *tuning* in another sense than the glossary's. It never named *slack*, which the code uses throughout | defined or reworded |
| "add half of the possible loss back", and the origin of 0.69 and 9.31 | explained or linked |
| "only one run of nine passed" stands beside "no wrong or late answer", and what a run must do to pass is not said. *Busy switch* has no number | left |

## 2. Ten classes

They were chosen by name and size from a list of files, in eight modules, and each was read alone. **Seven of ten passed:** *yes* means that both the purpose and the technique could be given.

| class | what the reader could say | passed | what was in the way |
| --- | --- | --- | --- |
| `RejoinPolicy` (`consensus`) | decides when a node that distrusts its disk may join Raft; Viewstamped Replication's recovery | yes | *history*; which method is which rule |
| `PairPacker` (`wire`) | sorts sampled pairs to compress them; replacement selection, radix sort | yes | no order of calls; bare arrays; 0.42, 12 and 6 |
| `EpochWatermark` (`aggregation`) | says which epochs still take reports; a low watermark with allowed lateness | yes | the technique is only in its name; `allInAll` |
| `Runs` (`aggregation`) | a cursor over hash-partitioned rows, packed in words | yes | *contribution*, *declaration*, *summary* |
| `FlowClock` (`traffic`) | turns IPFIX and NetFlow times into Unix time; wrap-around arithmetic | yes | `learn` has no contract |
| `SecretRotation` (`state`) | schedules key rotation, at once after a revocation | yes | what the secret is for; *exposure*; "the notice of a new query" |
| `KeyCompressionEstimate` (`admission`) | estimates compression by compressing a sample | yes | *place*, *rows*, "kept part"; comments that are fragments |
| `Evictor` (`agent`) | evicts small counts, by dropping or by threshold sampling; known only from the design page | **no** | *slack*, *slot*, *maximum undercount*, *doors* (a name that no longer exists); no paper; four constants without a source |
| `CouponCells` (`core`) | some tail bound for balls in bins; not what `exponent` returns, nor why | **no** | *octave*, *width*, "this view", `unlikely`, `smoothed`; the sign of the exponent |
| `BudgetTransfer` (`agent`) | lends or borrows something; not what, nor why | **no** | its contract was a link; *light*, *short*, *tell*, *hear*, `dealt` |

All ten have new comments, and five have new private names. No statement changed. The three failures had good explanations elsewhere, in `TransferRates` and [the proof](../../docs/accuracy.md), but not in their own words.

## 3. Adding a field

**Passed.** The field was `ecn`, of two bits, in a commit that was thrown away: 12 files and 41 added lines. It was decoded in `IpParser` and `NetflowV5Stream`, but not for IPFIX or sFlow's decoded records, and no decoder's test was added. Step 8 was skipped.
Step 7's command passed the existing tests at the first try, in 31 s on three cores. In a new case, `SELECT ecn HAVING SUM(bytes) > 50% WITHIN 10%` listed exactly the right key. No real process was run.

| [the page](../../CONTRIBUTING.md#add-a-field-or-a-measure) was | about | now |
| --- | --- | --- |
| wrong | its example query, which lacked `WITHIN`. A query of that form does not parse, and that was the trial's only failure | fixed |
| misleading | "real switches and coordinators": step 7 runs their counting and merging in one process, and no decoder | reworded |
| silent | what to change in `ModelRecord`, and that step 7 passes without trying the field if the random cases leave it out | added |
| silent | which two places of `SumTable`, when `agent` has a second `SLOT_SHIFT`; and how to try a query of one's own | added |
| silent | the console's *Follow up*, which needs a filter for each part of a key; and Flowspec rules, which ignore a part that they do not know, and so drop more than the key. Both were found by reading, not run | added |

## Left

- **Three of ten classes failed, and only these ten were fixed.** Their neighbours have the same kind of words: `ErrorBudget` and `NetworkVolumeEstimate` have *earned*, *price*, *guess* and *stands alone*.
- **The glossary lacks** *slack*, *slot*, *level*, *contribution*, *history* and *place*. *Light* is said of both keys and switches, and `keptPart` means both a sampling rate and a compression ratio.
- **`Evictor`'s four constants rest on judgement,** and no comparison was found for `PairPacker.V6_PART`. Their comments now say so.
- **The design's figures for distinct counts** (28%, 700, 560 and 420) were not checked against the filter that loses a quarter of the pairs.

# A second stranger's trial

At `866741f3`, another engineer who had not seen the project tried the same three things, before reading the journal. The glossary, `ErrorBudget` and `NetworkVolumeEstimate` were read before the second.
The same engineer made the fixes, so **they have not been tried on a third stranger.**

## 1. Reading the README and the design

**Passed.** Every number of the worked example holds, given its 0.69.

| in the way | now |
| --- | --- |
| "no forecast is needed" is true only of shares, and nothing explained the diagram's arrow for "the network's traffic so far" | both explained |
| 700 and 420 are not "each some six" standard deviations from 560, but 6.2 and 8.0 | corrected |
| "runs the bound backwards" | reworded |
| the 28% has no derivation on the page | left |
| in the README's figures and limits: *busy switch* has no number, what a fault run must do to *pass* is not said, and 22,500 answers are more than 494 queries give in 13 + 30 epochs | left |

## 2. Ten classes

They were chosen by name and size, in seven modules. **Nine of ten passed,** but three of those are the ones that the first trial had rewritten, which the reader did not know. Of the other seven, six passed.

| class | what the reader could say | passed | what was in the way |
| --- | --- | --- | --- |
| `Evictor` (`agent`) | frees counters, by Misra–Gries dropping behind a count-min filter or by threshold sampling | yes | the arithmetic that avoids branches is slow to read |
| `BudgetTransfer` (`agent`) | moves error budget from idle switches to those short of counters; proportional reallocation of slack | yes | `factorFor` had to be taken on trust |
| `SumCost` (`admission`) | predicts a sum's counters and bytes by a fitted model; but not how `addAt` or `unevictableKeys` get there | **no** | *snapshot*, *rows*, `at`, *mass*, `present`, `others`, `price`; a bare 1.5 and a fourth power |
| `DistinctKeyCurve` (`admission`) | the keys in n draws; rarefaction, then Heaps' law with a Good–Turing exponent | yes | `repeated`, `rows`, *assessment* |
| `OutlierLimit` (`admission`) | limits one switch's claims; winsorising | yes | 4, and the limits of 1 and 2 million, have no source |
| `CouponCells` (`core`) | a tail bound for balls in bins; Poissonisation and exponential tilting | yes | the last lines of `poissonExponent` need the proof |
| `Sketch` (`aggregation`) | prunes the merge; one count-min row, as in TPUT | yes | *cutoff* is an amount here and a time in the glossary; *partition* |
| `VotePolicy` (`consensus`) | refuses or delays Raft's votes; pre-vote, and a minimum log after a restart | yes | `lowerMinLog` had its field's comment |
| `ArithmeticCoder` (`wire`) | adaptive binary arithmetic coding | yes | *pack* |
| `Revisions` (`state`) | keeps answers final; compare-and-set on the revision | yes | it spoke of "the rule" and never stated it |

`ErrorBudget` and `NetworkVolumeEstimate` stopped this reader too. Neither gave its units, its formula or its order of calls, and the second had four sets of fields for "before", with no sign of whose traffic each held.
Both now open with their contract and technique, and have new private names. `SumCost` has new local names, and it, `DistinctKeyCurve`, `Sketch`, `VotePolicy`, `ArithmeticCoder`, `Revisions` and `ErrorBudgetAllocator` have new comments.
With comments removed, each file has the same tokens as before, apart from those names.

## 3. Adding a measure, or else a field

**A measure was not tried:** the page calls a third sum a large change, and offers no small one that needs code. **A field passed.** It was `ecn` again, by chance, in a commit that was thrown away: 11 files and 42 added lines.
It was decoded in `IpParser` alone, no test tried that decoding, and step 8 was skipped. Step 7's command passed at the first try, in 30 s on three cores, with a new case in which `SELECT ecn HAVING SUM(bytes) > 50% WITHIN 10%` listed exactly the right key.
The first tier's unit tests of `traffic`, `agent`, `admission` and `language` passed too. No real process was run.

| [the page](../../CONTRIBUTING.md#add-a-field-or-a-measure) was | about | now |
| --- | --- | --- |
| wrong | "the compiler points to none of these": `Projection`, `NaiveCount` and `ModelRecord` have exhaustive `switch` expressions | corrected |
| silent | `ModelRecord`'s new component, `number` and `bytes`; and that the range in `RandomCase.parts` stops at `PROTO` | added |
| silent | that `dscp` and `ecn` together do not fit in the seven free bits, and that the lab's generator leaves a new field 0 | added |
| unclear | "step 6 above", said in a step 6 | linked |

## Left

- **`SumCost.addAt` is still one long formula,** and the fourth power in `unevictableKeys` has no source. Dividing the method is a change of code.
- **The factor 1.5 that chooses between the two roundings** is written in `ErrorBudget` and twice in `SumCost`, with no constant and no measurement. `OutlierLimit`'s constants have no source either.
- **`ErrorBudget.quantum` returns the kind of rounding in its sign,** and `NetworkVolumeEstimate.earnedErrorBudget` has five special cases. Both are now explained, not simpler.
- ***Cutoff* has two meanings,** which the glossary now gives. The methods `tell` and `hear` keep their names.
- **Nobody has tried the steps for a third sum.**
