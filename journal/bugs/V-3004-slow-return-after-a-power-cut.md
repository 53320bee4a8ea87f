# V-3004. After all coordinators restart, a large fleet's answers are late and lack switches

**Open.** Found by a model that ran 4,000 real switches through faults and had not written the code.

After a power cut of 4 s, answers took 32 s, and six epochs had 0 to 70% of the switches ([the run](../runs/real-fleet-of-0.2.0.md)). The log needed 13 s of that.

The cause is not traced, and no fix was aimed at it. After [the changes to backlogs](../owed-reports.md), [a recorded run](../runs/an-unhealthy-kestrel.md) on a busy machine was no better: all 17 first answers after the restart lacked over 500 switches. It has no marked test.
