# A forced start, a restore or a resize makes a new cluster

## The problem

A forced start or a restore began a new *history* of the same cluster, which the other coordinators joined by themselves. That took three guesses, and each had open bugs after several fixes.

| guess | code | what stayed open |
| --- | --- | --- |
| which history is the later | lineages, in `consensus` | two histories went on under one name ([L-40](bugs/L-40-new-history-at-a-replaced-address.md), [L-43](bugs/L-43-second-restore-after-an-upgrade.md)) |
| when the start really was | `StartConfirmation` and `StartNotes`, 220 lines | changed answers, missing epochs and a wrong `first_epoch` ([L-5](bugs/L-5-epochs-published-again.md), [L-38](bugs/L-38-slow-forced-start.md), [L-18](bugs/L-18-forced-start-on-a-fast-clock.md)) |
| what the lost history had revoked, and who tells the truth about it | `RevocationScan` and `KnownRevocations`, 384 lines | a revoked token worked, and a revoked coordinator was believed ([L-35](bugs/L-35-snapshot-revives-a-revoked-token.md), [L-2](bugs/L-2-revoked-coordinator-takes-over.md)) |

## The design

The operator founds a cluster offline, under a random id. Its state takes nothing but `Begin`, whose timestamp closes every earlier epoch. Nothing was acknowledged before `Begin`, so nothing has to be counted back.
All old tokens are suspended, so it does not matter which of them the old cluster had revoked. `Seal` is the mirror image: a state that takes nothing more can be carried on under another id with nothing closed or suspended.

The options below were weighed by reading, unless a run is named.

### When a cluster may begin

[The cluster's time](cluster-time.md) falls back on the slowest voter when no switch is heard for 5 s. For a sole voter that is one clock, and a fast one would close a day of epochs for good, which is L-18 again.
So a sole voter with enrolled switches begins only once it has heard them.

### Where the id goes

An answer gets the id when it is rendered, and keeps it in every later cluster. Adding it at each read would have covered answers of format 2, but would change the bytes of published answers, and credit a new cluster with the old one's.

A client could only compare the id in each reply. By then a change has been saved in the wrong cluster. So the request names the cluster, and another refuses it with 421 before it looks at the token. That covers a stream's resumption too.
A client that sends no such header is still stopped: by its suspended token, and then by a 410 for its stream position.

### Which cluster a switch follows

| option | why not |
| --- | --- |
| any, as before, relying on the plan's base version | A seal names only a plan's version. Frames measured by one cluster's plan could count in the other's answers |
| the one founded last | It needs the founder's clock, and a mistaken restore would take every switch from a working cluster |
| only on an order | Thousands of switches would need one, in the middle of a disaster |
| **its own while that serves; else another that does, after 5 s** | Chosen. A stray cluster gets the switches if the true one is down for 5 s, and keeps them until it is stopped. They are then `missing`, and no answer is wrong |

A switch that moves drops its plan, lists and frames, and takes a new incarnation. The successor of a sealed cluster names all its predecessors, and then the switch keeps them, which is why a resize loses no traffic.

On the peer port, a connection counts only after its greeting. Checking the id in heartbeats would have been too late: a stray under a member's name displaces that member's connections as soon as it connects.

### The restore through the API stays

`POST /v1/restore` goes into a newly formed cluster, which has a new id anyway, and scripts use it. It now suspends the backup's tokens. That opened a hole: a first token that the backup lists as revoked was revoked again only if another administrator was left,
and the backup's administrators no longer count. Such a restore is now refused until another is issued.

### Revocation on removal

The state did not know which certificate a member had. Each coordinator now records its own, with its log address. Removal revokes them all, and so does a new certificate at a new address.
Revoking at every renewal was rejected: a machine that is put back from an image of before the renewal would be locked out.

### What format 2 still needs

`ConfirmStart`, the unconfirmed start and the tokens in `CarryRevocations` are still applied, since old logs hold them. `EarlierReleasesIT` opens directories that 71beb445 and d24b93b8 really wrote, each with and without a forced start.

## Two defaults

**Tokens expire after a year.** The documented way to rotate the first token is to issue another and revoke it. With a plain default that would have been refused, or have locked everyone out a year later. So the successor loses its default expiry at that moment.
A default expiry is checked by the coordinator's own clock while the cluster's time is unknown, or ordinary tokens would get 503 after each start. Tokens that exist keep their expiry.

**A backup's bearer tokens are encrypted** to the authority's public key, with HPKE. Leaving them out would lose data, and a passphrase would break unattended backups. The caller's token as the key would be lost at its rotation.
`ca.key` is the one secret that an operator keeps off the machines and needs after a disaster anyway. Destinations' URLs stay readable, as they are to any administrator, so a secret inside a URL is not protected. Nor is a snapshot.

## What failed

- A sealed state's refusal lacked the request's digest, so the API called it a reused idempotency key, a 409 in place of a 503. `RunbookIT` found that.
- `RunbookIT` failed twice more on a resize. Once the switches never came back, and once an epoch stayed without their traffic. Two faults were then found by reading. A successor looks like a stranger until it has loaded its state, and the switch dropped its answer to a probe and waited for that for ever. And a successor named only the last sealed cluster, so a switch that had missed that one dropped its reports.
- `EarlierReleasesIT` at first compared a rule's count of firing alerts, and failed twice with 0 recorded and 6 and 14 found. That count follows new answers, and now includes alerts that the destination has not accepted, so it is no longer compared.
- In one try, 71beb445 admitted no query after its own forced start. The cause was not sought. The recording script now restarts the switches too, and the next try worked.
