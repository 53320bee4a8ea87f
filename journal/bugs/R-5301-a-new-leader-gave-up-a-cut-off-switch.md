# R-5301. A follower that had missed the start of a switch's cut gave up its reports as the leader

Found by a model that checked a record of clients against the promises and had not written the code. A follower was paused for 16 s, a switch was cut off for 80 s meanwhile, and that follower later took the lead. Seven and eight of 17 epochs never got the switch, in two runs. A site's cut lost 14 of 22 in the same way.

## Cause

`OwedReports` passed over a debt that began before the first unfinished epoch, so that a clock which is hours slow holds up nothing. It asked that at every look.
The follower's last news of the switch was 16 s too old. The leader, which knew better, finished those few epochs, and from then on the follower took the switch for one with a wrong clock. By reading, news that was one epoch too old would have done.

## Fix

The question is asked when the debt is stated. A debt that was in time then counts for every epoch that is still unfinished, until its claim ends.

## Test

`OwedReportsTest.aNodeThatMissedASwitchsLastStatementClaimsWhatTheLogHasNotFinished`. The finder's case then lost no epoch, in one run.

## Cost

Such a node's claim can last longer than the others', by the time that it was away.
