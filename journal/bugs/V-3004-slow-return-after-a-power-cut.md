# V-3004. After all coordinators restart, a large fleet's answers are late and lack switches

**Open.** Found by a model that ran 4,000 real switches through faults and had not written the code.

After a power cut of 4 s, answers took 32 s, and six epochs had 0 to 70% of the switches ([the run](../runs/real-fleet-of-0.2.0.md)). The log needed 13 s of that.

The cause is not traced, and no fix was aimed at it. After [the changes to backlogs](../owed-reports.md), [a recorded run](../runs/an-unhealthy-kestrel.md) on a busy machine was no better: all 17 first answers after the restart lacked over 500 switches. It has no marked test.

One cause has since been removed, by reading. A start read up to 2 GB of saved reports into the heap, and its report thread then copied them to the pool, which took 5.7 s for each 960 MB ([K-11](K-11-late-reports-miss-their-revision.md#cost)). It now [reads only their heads](../open-epochs-on-disk.md#the-design), and the fleet need not send the open epochs again. That is not all of it: with 300 recorded switches and three coordinators on four shared cores, the first nine current epochs after a restart still lacked over 100 switches.
[4,000 real switches](../runs/real-fleet-on-one-schedule.md#waits) then waited 25 s, and five epochs had under 40% of them.

## Where that run's time went

| seconds after the loss of power | |
| ---: | --- |
| 6 | the processes were started |
| 12 | each had opened its log |
| 16 to 18 | each was in touch with a majority, and by 18.5 four were in the view |
| 23 | the first answers, from a last resort that had 664 switches or none |
| 19, 24, 29, 34 | the homes had 1,666, 3,059, 3,830 and 3,975 switches |
| 29 to 31 | the outage's last epochs got their first answers, three at once |

So the log took 12 s from the start, and the fleet 16 s more. Of the seals of the first two epochs after the log's return, over a quarter and about a tenth were not even sent in time. The one switch machine that we read had no idle core from 13 to 25 s, and some switches sealed 4 to 6 s late. Its profile had ended by then, so what they were doing is not known. No connection was dropped at the two coordinators that we read, and few frames found no room. No fix was tried.
