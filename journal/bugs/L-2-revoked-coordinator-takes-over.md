# L-2. A revoked coordinator took over the cluster at the next restart

**Fixed for every node that has heard of the revocation. The rest is [limit D](../../docs/recovery.md#limits).** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

A coordinator that missed a revocation believes the revoked one until it hears from one that knows, and may serve forged data meanwhile. What was saved up to the revocation is not replaced on the disks that applied it,
but forged entries can be added after it, and an operator may have to say which log is the true one. Listing the serial number in every coordinator's `tls.revoked` prevents all this.
With honest nodes only, a voter can stay out until its disk is emptied, if it was down while all the voters at work took a snapshot that stems from a certificate that it knows to be revoked. Nothing saved is lost by that.
A switch, too, believes a revoked coordinator until an honest one has spoken, unless its own `tls.revoked` lists it: if it missed the revocation, or has restarted without its `.revoked` file, or with only one coordinator's word against several. If its file lists one coordinator, only that one's word or two others' outlasts a restart, and a stolen key at that address can lock it out until its `.revoked` file is deleted.

This is also A-1.

## How it showed

Found by an independent review of the log and the saved state, at `71beb445`.

A revoked coordinator was forced to start, or only claimed a later history. An honest one was restarted, set its log aside and joined it, and so did the third.
A revoked key could also reach the log's port of a coordinator that had just started, and pass for the leader of any term.

## Cause

Revocations were looked up in the state, which is empty until a node has been admitted and has replayed its log.

## Fix

[Recovery](../../docs/recovery.md) has the rules. Revocations are kept in a file beside the log, and are read from the snapshot and the entries too, before anyone is answered or polled.
Statuses carry them, so an empty disk learns them, and a status counts only under its certificate's name. A history that came through a revoked certificate replaces nothing.
Revocations that a forced start or a restored snapshot lost are saved again by whoever remembers them. Coordinators read `tls.revoked`.
The leader takes a revoked member out of the log, or every later restart would wait for it.

A second reader found two variants, which are fixed. An old disk believed whoever answered first, if that one claimed the disk's own history, and so did an empty one while two of five voters were down.
A node now first tries to reach every configured voter, unless enough have answered. And a node that had joined a cluster which the revoked holder formed anew passed that cluster's revocations on, for good.
Such a history is now disowned like a forced one.

A node that is empty or old could still be given forged entries under the cluster's own history number, and these then replaced saved ones. It cannot refuse them, as shown below, but it can keep them to itself.
A node that is admitted without hearing enough of its configured voters now writes down whose word it took, and whom it has not heard (`Reliance`). It exchanges no entry or vote with those, and they ignore its status, until it has heard what they know.
If one of them shows that a source was revoked, and the voters that know this overlap every majority, the node sets its log aside and copies a sound one. Otherwise either log may hold saved data, and the two stay apart until more voters return.

At first the log was given up whenever the source was no longer a member, and never while it was one. A second reader broke both halves with honest nodes only.
A node that had once heard a non-voter, which was later retired and revoked, set aside the only log with the last saved entries. And a node that was away while its source got a new certificate was kept from one voter for good.
Hence the rule above. A node also forgets a revoked source once it is at work beside a voter that knows of the revocation, and that would pass their log on in any case.

A third reader broke that rule twice. Two honest voters that had both gone on without the third each took the other for a holder of all that was saved, and both set their logs aside in the same moment.
A voter that has itself yet to hear a member no longer counts as a holder. The two then go on, and the third stays out until an operator empties its disk.
And the holder of two revoked keys could use the second to have the first forgotten. The voter on whose word a source is forgotten now becomes a source itself.

**Believing the revoked one meanwhile has no fix.** Let A restart while B is dead, and let C say that it saw B die. If C is honest, A must go on, or two crashes of three would stop the cluster though a majority is back.
If C was revoked while only B's disk still says so, A must not. A's disk and all that it receives are the same in both cases, since C holds the same key and can send the same bytes.
Only knowledge from outside tells them apart, which is `tls.revoked`.

**A node that kept running** has the same two cases, and no admission at which to write anything down. Keeping a reliance whenever a voter is out of reach was considered, and not built:
a slow poll would part healthy nodes, and an honest leader's revocation would cost a follower its log. So was acknowledging a revocation only once every voter has it, which protects nothing meanwhile.
Instead, the sound node now protects what it has. Forged data reaches the misled node in one of two forms.

- *Entries.* The misled node is honest, so the hash that it computes over the commands that it applies cannot be forged (`LogDigest`). Each node keeps that hash at every revocation, and at doubling distances after it,
  and writes the latest such `Anchor` to its disk before it replies. It refuses entries that would cut its log at or before the anchor, and a snapshot that lacks it. Polls carry the anchor, and a node whose hash differs stays apart from the one that asked.
  Honest nodes never differ, so these rules do nothing among them, and they discard no log. They cannot: the revoked one can give each of two nodes a log with its own revocation in it, and nothing then tells which came from the operator.
- *A snapshot,* whose hash is forged with it. So a node polls before it installs one, and relies on the sender if any voter is absent. A node to which it passes the snapshot on inherits that reliance.

Three smaller faults went with it.

- The voter that stayed out is let in once a majority of its voters is at work with sound certificates and knows of the revocation, since its anchor now guards it. That is not done if the revoked one had sent a snapshot,
  which may be forged. Its message no longer calls its own log the newest.
- With five voters, a node stopped relying once it had heard three others, of whom one may be the revoked one. It now waits for all four after a snapshot, and anchors cover entries.
  Waiting for all four after every restart was tried, and dropped: in the model, honest nodes then set a log aside in 469 runs of 2,000, against 55 before and 168 now.
- A disk that had been put back to an older copy counted as a holder of all that was saved. It now counts only if it has recovered, has saved nothing with this node since, or has as new a log.

What remains: an anchor exists only on a disk that has applied the revocation and has been at work under this release, and guards nothing on a disk that is lost. A misled node whose log has the true entries up to the anchor can add forged ones after it.

A fourth reader found that honest nodes could still lose saved entries to these rules, which is [L-23](L-23-stale-reliance-loses-the-only-log.md).
The wait for all four of five voters was weighed again, and kept. Without it the model sets a log aside in 55 to 65 runs of 2,000, against 126 to 142 now, but neither way did a run lose an entry or end with a voter out.

**The last three attempts.** Believing the revoked one meanwhile has no fix, and neither has choosing between two logs that differ, as shown above. Each of the other three remainders was tried, and one fix was kept.

*A revocation from before the upgrade: built and kept.* If the state has any revocation at the entry where the hashes start again, that entry is now an anchor, with more at doubling distances.
No anchor is made before it, so two anchors are simply equal or not. That also closed a hole: a forged log whose hash started again after the sound node's revocation used to pass for holding any anchor.
The hash says nothing of what came before that entry, so it is the commands after it that tell two logs apart, and a revoked node has not seen those. Until the first of them, the anchor is only a term and an index, which could be guessed.

*Entries added after the anchor: built as a prototype, and taken back.* A follower took entries up to an unapplied one that would revoke their sender, and no command after it until it had applied that one. Raft's own entries passed.
That keeps three honest, running voters down. The leader writes a revocation of its own certificate that the state will refuse, as for an expired token, and one more command. Nobody else gets them, and all three restart.
It has the newest log, and leads again. It can commit the revocation only through an entry of its new term, which comes after the command that the others refuse, and they cannot apply the revocation until it is committed.
On real processes the cluster was still down after 60 s, and without the prototype it came back.

The rest was only reasoned about. A follower would have to foretell the state's verdict on an uncommitted entry, and each wrong guess brings that case back. Where the revocation is good, it would have to depose the leader too,
which otherwise leads for ever and commits nothing. And a misled *leader* would have to refuse the revoked one's proposals in the same way. That is not shown to be impossible, but it is no small change, and was not built.

*The voter that an honest snapshot keeps out: built in the model alone, and taken back.* An outvoted voter was let in for entries, and the others remembered to send it no snapshot. The marked test then passed, and nothing was lost.
But of 3,000 runs with three voters that know of every revocation, 48 ended with a voter out and 2 with no leader, against 30 and 1 without it. Why was not looked into, since the idea has a worse fault, which was reasoned about and not staged.

The anchor does not guard that voter. Let B and C save the revocation of C while A is away, and let B then go down. C has seen all of B's log, so it can send A a snapshot with B's true last entry and true hash, and a state that lacks saved queries.
C's replacement copies it from A. If B is now let in for entries, every term and hash matches for good. All three call themselves healthy, two serve the forged state, and nothing warns an operator who empties B's disk, which is the last true copy.
As it is, B stays out and says so. The two cases differ only in the state itself, so a sound fix must compare a hash of the *state* at one entry. The state has no such hash, and none was tried.

**A switch that restarts** used to forget every revocation. It now keeps them in `switch-ID.revoked` (`KnownRevocations`).
Keeping all that it is told would be worse than the bug: a stolen key could call every honest coordinator revoked, and lock the switches out for good, where a restart used to cure that.
So a revocation is kept for good only if coordinators of two names have told of it, or its own holder has. A switch is connected to two, so that is the usual case.
After a restart, the word of a single witness keeps out one coordinator at most, and is dropped once that witness is revoked.
An independent tester found that this still locked a switch out if its file listed one coordinator: the thief accused that one, and the switch had nobody else to tell it that the thief was revoked.
Such a switch now saves a single witness's word only if it met that witness at its one address. A thief at that very address can still lock it out until the file is deleted, since an honest successor there says the same.
Saving no single word at all was tried and dropped, because the switch of a sole coordinator would then forget every revocation again.

A switch that one honest coordinator told of two revoked ones therefore believes the second after a restart. It knows just what it would if one thief had accused two honest ones, and must then listen to one of them.
Nor can a switch know of a revocation that it was never told of.

## Test

Three cases of `HistoriesIT` in `consensus`, and `aRevokedCoordinatorTakesOverNothingAndARestoreKeepsItsRevocation` in `system-tests`, all on real processes.
They fail with parts of the fix taken out. The three original cases were run again and showed nothing:
the forced start, the forged status, and the heartbeat of term 2^63-1. Data directories of 71beb445 refused a revoked coordinator that was forced to start beside them.
`HistoriesIT.whatARevokedNodeTellsAnOldDiskReplacesNothing` and `norDoesWhatItTellsAnEmptyOne` have forged entries under the same history number, on real processes. Both lose saved entries without the reliance.
`lab chaos --kinds revoked-coordinator` passes, and at 71beb445 it finds lost queries and changed answers.
`RejoinPolicyTest` has the two variants, and `aDiskThatMissedARevocationIsNotMisledWhileThoseWhoKnowAreDown` is marked as expected to fail.
`HistoriesIT.norDoesWhatItTellsOneThatWasPaused` forges a snapshot for a node that kept running, and `norDoEntriesThatItGivesOneThatKeptRunning` and `evenIfTheyAreFewerThanTheSavedOnes` forge entries. All three lose saved entries without the fix, and pass.
They end with an operator's forced start on the sound disk, which the first did not have while it was marked: the revoked one is a voter that no roll call can account for.
Three cases of `UpgradedReplicaTest` fail without the anchor at the upgrade, and pass.
It was also staged by hand on the log's real processes, with a revocation in a snapshot of `fde09d94`. A misled node with a long forged log replaced saved entries without the fix, and stayed apart with it. With a short one, nothing was lost either way.
After an honest upgrade with one voter far behind, a wipe and a restart, all three had the same anchor.
`HonestVotersTest` with 3,000 seeds fails the same with and without that fix, on five voters with no revocation (seeds 883 and 2407). Two disks are lost or rolled back, and a crash record names an entry that was never saved and that no other disk has.
The cluster then waits for an operator, with nothing lost. That is the roll call's caution, and no part of this bug.
`ReceivedSnapshotTest` and `LogDigestTest` check the anchors, the latter with seeded honest nodes too. `HonestVotersTest`'s model, with snapshots added, lost nothing in 12,000 runs.
`aRetiredNonVoterCostsNoNodeItsLog` and `aVoterThatWasAwayWhileItsSourceGotANewCertificateComesBack` failed with the first rule for giving up a log, and pass.
`twoNodesDoNotGiveUpTheirLogsOnEachOthersWord` failed with the second, and passes. So do `RejoinPolicyTest.aLogIsNotGivenUpOnTheWordOfOneThatMayGiveUpItsOwn` and `aSecondRevokedKeyDoesNotClearTheFirst`.
`aVoterThatKnowsOfTheOthersOldCertificatesIsLetBackIn`, `ofFiveVotersThreeOthersCannotVouchForASnapshot` and `aLogIsNotGivenUpOnTheWordOfADiskThatMayBeOld` have the three smaller faults.
`HonestVotersTest.aVoterIsNotKeptOutByAnHonestSnapshot` is marked as expected to fail. Its nodes cannot tell that snapshot from the forged one of `aSnapshotThatMayBeForgedIsNotPassedOnThroughAThirdNode`.

`RestartedSwitchIT` kills a real switch, and then answers its calls with a revoked key. The switch speaks to it without the fix. With it, it hangs up, and speaks to the same coordinator's new key.
`KnownRevocationsTest` has the stolen keys, and a file that is damaged or cannot be written. Its `oneWitnessIsEnoughAgainstTwoCoordinators` is marked as expected to fail.
`RevocationCheckingDialerTest` has the switch with one address. Its first case fails without that rule, and its last is marked.

## Cost

An empty disk that is not a member of the history waits for most of its configured voters, so after a forced start the lost ones must be started or taken out of its file.
A start reads the log's entries once more. There is a new file, a new command in the log, and new fields in the status.
A node that was admitted by a crash record polls ten times a second until it has heard the others, and one that returns waits for that poll. The reliance is one more file, and one more field in the status.
A node that never heard of a revocation and can reach nobody who did is protected only by `tls.revoked`.
Every applied command is hashed with SHA-256. A snapshot has one more file, which grows by about 100 bytes for each anchor, and `log/anchor` is synced at each revocation, at an upgrade that follows one, and at doubling distances after these.
A snapshot waits for a poll before it is installed: 0.4 s if a voter is silent, and 3 s if the sender cannot be asked. A poll's request and its reply each have one more field, and the first start after an upgrade writes an entry that earlier releases do not know.
With five voters, a node that took a snapshot while one was down now sets its log aside and copies it again if the sender's certificate is revoked before that one is heard. Until it has, it counts as a lost disk.
If other disks are lost meanwhile, so that a majority is, the cluster waits for an operator. That took one model run of 2,000 with five voters, and one of 14,000 that were aimed at it with three.

A switch writes one more file, of about 33 bytes for each revoked certificate, in the background. If it cannot, it warns and goes on.
A restart no longer makes it forget a revocation that a restored backup or a new cluster lacks, nor what two stolen keys told it. One stolen key can keep one honest coordinator out until that key is revoked. Deleting the file cures all three.
A switch whose file lists one coordinator forgets at a restart what only one of the others told it.

## How it was closed

With [fixed seats](../recovery-with-seats.md), nobody joins a forced start without an order, and no old or empty disk makes a majority with the revoked voter. A revocation is synced as it is applied, and spreads with polls within one cluster id. The defences above against forged entries are deleted: they were partial, and cost honest nodes their logs. After a theft, the operator founds a new cluster.
A revoked voter's seat is vacant until it has a new certificate, so another voter that reboots meanwhile waits. `RevokedIT` has the tests.
