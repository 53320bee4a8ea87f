# The five promises, with moved switches and hiccups

An independent tester ran `80951e99` on real processes, in network namespaces, and in the simulation.
**No answer was wrong, late or changed in 36 real faults. One offer did not fit, and a scripted simulation lost a report that a revision needed** ([K-2021](../bugs/K-2021-large-epochs-do-not-wait-for-copies.md), since fixed).

Most of the changes since the last check act only in large epochs, which a small cluster never has. So some runs had a build in which an epoch is large from 1,000 bytes. They try those paths' logic, and say nothing of their speed at full size.

## With `lab chaos --isolate`

Each cluster had 3 or 5 cores of a machine at a load of about 40. A figure is the checks that failed, of those made. *Stolen* is the most that the host withheld of the whole machine in any 5 s.

| run | stolen | `BOUND` | `EXACT_TOTAL` | `FINAL` | `NOT_LOST` | `DEADLINE` | `CONTRIBUTORS` | longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 730411, five voters, three sites 60 to 200 ms apart, 12 faults | 11% | 0 of 4,372 | 0 of 3,128 | 0 of 15,144 | 0 of 41 | 0 of 192 | 0 of 44 | 2,412 ms |
| seed 730523, three voters, windows, lists and edits, 10 faults | 11% | 0 of 1,837 | 0 of 1,256 | 0 of 7,690 | 0 of 13 | 0 of 95 | 0 of 33 | 1,093 ms |
| seed 730637, five voters, three sites 90 ms apart, **all epochs large**, 14 faults | 6% | 0 of 5,141 | 0 of 3,742 | 0 of 18,971 | 0 of 51 | 0 of 222 | 0 of 51 | 1,920 ms |

The first two passed every check that they made. **The third failed `OFFER`, in 1 of 5.** A coordinator offered a threshold, and half a second later found no counters free for it, though no query had been admitted in between.
That was a second after a pause of a third of the switches, and is not traced. An offer reserves nothing, but [Q-16](../bugs/Q-16-offer-is-refused.md) says that the free room no longer moves with the sample.

Seed 730523 first ran with `--queries 100`, as in `lab/campaign`. The mix left no room for a window, so it checked nothing, and ran again with 40. `lab chaos` now ends such a run with the refusal's reason, and not with a stack trace.

## In the simulation

| scenario | seeds | failed |
| --- | --- | ---: |
| `SITES` | 730001–730120 | 1 |
| `FAR_SITES` | 730001–730080 | 0 |
| `MANY_SITES` | 730001–730030 | 0 |
| `WINDOWS` | 730001–730030 | 1 |
| `SITES`, all epochs large | 731001–731060 | 0 |
| `FAR_SITES`, all epochs large | 731001–731030 | 0 |

At `a666d43f`, 1,000 more seeds of `SITES`, from 880001, had one failure. In seed 880963 a one-way cut between sites began 38 ms after a close, and kept one healthy switch out of that first answer, as in [K-16](../bugs/K-16-time-budgets-exceeded.md).

Seed 730095 fails `ENVELOPE`. A switch was cut off for 70 s, and missed a new hash secret, so one revision is true but `degraded`. [The guarantees](../../docs/guarantees.md#2-on-time-and-final) allow that, and the checker excuses it only in the scenario `CHANGES`. We left the checker as it is.

**Seed 730023 of `WINDOWS` fails `LATE_REPORTS`, and is not fixed.** All coordinators died just after a close, and a busy switch took 13 s to send its report again. Its revision came 17 s after their return, so it was late and not lost, much as in [K-17](../bugs/K-17-eased-tests.md).
A busy switch's backlog has been [a fifth slower](../storms-and-failures.md#a-backlog-stood-before-the-open-epoch) since `937740b4`. We did not try the seed without that change.

## The changed tests

- **A recorded run's extensions** (`98278209`). The old checker was wrong, since a right extension does not equal a merge from scratch. But the new one held an extension's `total` only to the product's own extension.
  It must now equal the total of the merge from scratch too. A real extension's bounds are held to exact counts only in the simulation.
- **The leader's loss after the cutoff** (`d47bad88`). Seed 28 has joined the seeds that must pass, which is stricter. The scripted test that is marked in its place fails for the right reason: with seed 21 a healthy switch is lacking with the cut, and not without it.
  `aff7d442` only sorted that file's imports.

Reading the changes to moved switches, acknowledgements, hiccups, the cutoff, guesses and BBR showed no way to count a switch twice or to change an answer. A moved report is only one more copy, and each switch stays in one participant's share.
No run here had a narrow link, over five coordinators, a series or a standby collector.
