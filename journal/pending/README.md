# Fixes that are written, but not in the product

None of these patches has passed the full CI. Where one calls a bug fixed, that holds only once it is applied. Delete each as it goes in.

| patch | bugs | state |
| --- | --- | --- |
| `saved-state` | L-101 to L-104, L-109, L-111, O-101 | Each case passed once on real processes. Slow disks and chaos were not run, and its marked tests were never compiled |
| `log` | D-2, D-8, D-9, K-33, L-105 to L-108, L-113, part of D-5 | Goes after `saved-state`. Only D-2 and L-105 were rerun on real coordinators |
| `reports` | R-101, R-102, R-106 to R-108 | `KnownGapsTest.aNarrowLinkWithAShortQueueCostsNoHealthySwitchInSeed3` fails, untraced. A switch once exited after its twin was killed |
| `reports-untried` | R-105, I-118, W-207 | Never run |
| `alerts` | A-101 to A-103, A-105, A-108, A-113, A-114, K-32, D-4, and more | The cases of its first commit passed on real processes, but for D-4, which has none. The rest is unverified |
| `quotas-and-parsing` | H-101, H-103 | Only their two unit tests ran |
| `input` | I-101 to I-117, K-24, K-28, K-29, K-63, some in part | `RouterExportsIT` failed, untraced. See below |
| `admission-tests` | marked tests of S-102, S-104, S-106, K-49, W-208 | Those of S-103 and K-58 do not stage their bugs yet |

A model that had not written `input` found these in it, once each:

- **S-201.** A listed but idle backup port makes its router `missing`.
- **S-202.** An edge port that joins a bundle which once carried a packet gives `ok` answers without its traffic.
- **S-203.** Counts that are scaled already, with 1 to 10 samples a record, read 1,000 times too high.
- **S-204.** A pipe's new writer that closes before its first byte ends the switch.
- **S-205.** One sampler with separate UDP and ICMP templates makes its router `missing`.

It also weakens `steadyTrafficInBatchesOrTrafficInBursts` and `LongTimeoutsTest`, and four system tests no longer use the default wait.
