# K-3022: A restore with very many revocations stalled the cluster

**Found by** a model that read the record, which did not say what happens beyond the 3,000 revocations that a backup keeps room for. Another tried it on three real coordinators, on four cores of a busy machine.

**How it showed.** Size was no trouble: 6,000 and 30,000 were restored and saved again whole, in backups of 1.3 and 6.7 MB. Revocations count against the room for additions, so only a state that was already full could outgrow a backup, and `backup save` then says so. That was only read.
But the restore of 6,000 took 18 s. With 30,000 the coordinators lost touch for about a minute, and the command gave up. Other tests shared the cores in both runs.

**Cause.** Whichever thread first saw new revocations in the state checked all their signatures, and the log's own threads look at every step.

**Fix.** More than 32 are checked on a thread of their own. The state refuses those certificates at once anyway. The restore of 30,000 then took 3.6 s, with the cores to itself, and the next six answers were whole and came within 0.4 s.

**Test.** `StoredRevocationsTest.aRestoresManySignaturesAreCheckedWithoutHoldingUpTheCaller` fails without it.

**Cost.** After such a restore, switches hear of revocations only once the check is done. A coordinator's start still checks each signature in its own file, which was not timed.
