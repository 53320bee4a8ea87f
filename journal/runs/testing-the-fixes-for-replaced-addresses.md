# Testing the fixes for replaced addresses and refused revocations

An independent tester tried to break `12a86ca3` and `c537e98e`, the second fixes of [L-35](../bugs/L-35-snapshot-revives-a-revoked-token.md) and [L-32](../bugs/L-32-replaced-machine-still-votes.md), at `c396f801`.
Each run had three coordinators as separate processes. Up to eight runs shared eight cores, and the machine's load was 35 to 67.

## What broke

| Case | Result | Control |
|---|---|---|
| hw3 moves away and, while hw2 is down, back. hw1 dies and hw2 returns | no majority, 3 of 3: hw2 refuses the address. A forced start is ignored on hw3 and obeyed on hw2, which advises it, and a saved query is lost, 2 of 2 | a move to a third address: ready in 11 s. Deleting `addresses` on hw2 also mends it |
| An expiring administrator's token is refused the revocation of the last lasting one, which later revokes an operator's. A start is forced on a disk that missed that | the operator's token adds a query, 2 of 2 | without the refused request: 401 |
| A query is refused for its quota, a backup is restored, and the first token revokes itself. A start is forced on a disk that missed that | the token makes changes again, 2 of 2 | without the refused query: 401 |
| A second restore is refused, and so is the first token's own revocation. A start is forced, and another administrator is issued | the first token is revoked, 2 of 2 | without the second restore: it stays valid |

In the last three, `RevocationScan` misjudges a command that was refused. The third case took three more tries to set up: the query was admitted, or refused before the log (and the revocation was then carried), or the script's token was malformed.

## What held

- Both cases of [the earlier tester](testing-the-fixes-for-forced-starts.md), once each.
- A coordinator on an old image, at a respelt address, ignored 12 of 12 orders to force a start, half of them given before it started. `members add` then gave it its address back, with nothing lost.
- [L-40](../bugs/L-40-new-history-at-a-replaced-address.md) shows as described, and its way out works. The answers afterwards were right.

## The marked tests

| Test | Failed on its last assertion |
|---|---|
| `MovedVoterIT.anOldMachineMakesNoMajorityWithAVoterThatMissedTheMove` | 12 of 12 |
| `MovedVoterIT.theOthersJoinAHistoryThatBeginsOnItsOldMachine` | 12 of 12 |
| `PartedLogsIT.anOldSoleVoterServesNothingWhileTheOthersAreAway` | 12 of 12 |
| `LiveTrafficIT.theRateIsStillThePlannedOneIfTheSenderStallsAcrossAClose` | 4 of 4 |

`itsOldMachineSaysWhyItIsRefusedAndIgnoresAForcedStart`, which is not marked, passed 12 of 12.
The wait of 4 s leaves the first test as strict. Its assertion and limits are the same, and the wait only removes a way for the frozen voter to hear of the move.

## After the fixes

With `d6335643` and `2276b3c6`, the first two cases passed, once each, and the two marked tests of `MovedVoterIT` still failed on the same assertions, once each. Those fixes were not otherwise tested.

## Not tried

- Delay or loss on the way of `REPLACED`. The kernel had no `netem`.
- Whether the second case also hides revoked certificates, as the code suggests.
- Backups that come in parts, and five voters.
