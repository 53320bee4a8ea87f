# 4,000 real switches at `eb42b7bc`

A model that had not written the code ran `kestrel` twice, on generated traffic and 47 shared virtual machines: five coordinators of 8 cores in three sites 90 ms apart, and 40 machines of 8 cores with 100 switches each.

```sh
highwater lab fleet prepare --dir fleet --coordinators hw0:8400,...,hw4:8400 --sites a,a,b,b,c --round-trip-ms 90
highwater lab fleet switches ... --switches-per-process 100 --workload kestrel,seed=640913,markers,storm-up=T+80    # the first run
highwater lab fleet switches ... --workload kestrel,seed=271805,markers --jvm=-Dhighwater.warmUp.ms=15000           # the second
```

In the first run one machine of switches was 98% busy, and the hosts withheld 52% and 35% of two coordinators' time. The second had a process for each switch, and their machines were 80 to 100% busy.

| run | epochs | what happened | median wait, ms | worst | late epochs |
| --- | --- | --- | ---: | ---: | ---: |
| first | 4 to 6 | the first epochs | 2,980 | 3,177 | 1 |
| first | 7 to 31 | calm | 1,780 | 3,069 | 1 |
| first | 67 to 73 | all five coordinators lost power for 4 s | 19,779 | 32,228 | 5 |
| first | 80 to 94 | a storm | 2,293 | 3,109 | 1 |
| first | 95 to 108 | that storm, with two coordinators down for 40 s | 2,442 | 3,373 | 1 |
| first | 113 to 143 | a site cut off for 27 s, and its return | 2,455 | 3,239 | 3 |
| second | 4 to 43 | no fault | 2,209 | 2,660 | 0 |
| second | 44 to 51 | a site cut off for 26 s | 2,496 | 3,814 | 2 |
| second | 52 to 92 | no fault | 2,268 | 3,353 | 1 |

No answer was found wrong, missing or changed, though only 10 of the first run were counted exactly. Neither run recovered from its backlog, which led to [owed reports](../owed-reports.md).
