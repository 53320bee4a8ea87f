# K-3029. The first epochs after a site's return are slow, and lack switches

**Open.** Found by a model that read the project's record and had not written the code. With [real switches](../runs/real-fleet-on-one-schedule.md#waits) the return took 3,067 ms.

We ran `lab bench --profile kestrel --seed 811203 --recorded --coordinators 5 --sites 3 --round-trip-ms 90 --dead 3999 --behind 3998 --behind-ms 60000 --fault lose-site --warm-up 3 --oracle-seconds 0` once, on `db866813` with a change to the merge that was not kept. The 32 cores' host was busy.

| epoch | slowest read, ms | healthy switches lacking |
| --- | ---: | ---: |
| the cluster's first ([V-3005](V-3005-a-cold-clusters-first-answers.md)) | 3,138 | 287 |
| the site's loss | 1,936 | 0 |
| its absence | 756 to 1,072 | 2 |
| the first two after its return | 2,747 and 2,719 | **138 and 86** |
| the next two | 2,224 and 1,237 | 0 |

0.2.0 lacked 500 or more in two runs of three. No answer was wrong or missing. With no fault, one later epoch took 5,883 ms, since its merge was abandoned at 2,657, and the next took 3,328. That was not traced.

Both epochs after the return waited until the last merge for switches that were still sending. Why those were behind was not traced.
The same run with 300 switches, on a machine at a load of 70, lacked none. So it has no marked test: it needs the whole fleet, and all of a machine's cores for five minutes.
