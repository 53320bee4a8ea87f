# L-47. A leader can refuse every write after a failed transfer of the lead

**Fixed.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

With two of three voters running on very busy cores, a leader that had asked the other to lead once saved nothing for 50 s, until the third voter returned. Nothing was lost. It was seen once, and no test shows it.

## How it showed

Found by [an independent tester](../runs/testing-the-fix-for-unfinished-additions.md) at `113b48b3`, at a load of 170. One voter was killed, and then the leader was killed and started again.
The survivor was elected, was out of its own view, and asked the restarted node to lead. That node refused, since it had not caught up. Neither became ready. It breaks P59.

## Cause

By reading only. If the request to lead has already failed when Ratis 3.3.0 looks at it, `TransferLeadership.start` reports the failure, but neither clears the pending transfer nor sets its timeout. A leader with a pending transfer refuses writes.
That takes a thread that loses its processor for a whole round trip.

## Fix

None has been tried. `RaftTransport.startLeaderElection` could return a refusal where it throws, so that the usual timeout ends the transfer. By the same reading, any new election ends the state, as after a restart of that leader.

## Test

None. Four trials with a slowed leader did not show it again.

## Cost

None.

## How it was closed

The reading was right. `RaftTransport.startLeaderElection` now returns a refusal where it threw, so Ratis always sets the transfer's timeout. No timer of our own was needed.
`MembershipIT.aLeaderWhoseSuccessorRefusesAtOnceGoesOnSaving` makes the race certain, by giving the leader's Ratis an executor that runs tasks at once. If the transport throws, that leader saves nothing for the test's 60 s.
