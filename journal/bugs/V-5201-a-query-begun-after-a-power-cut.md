# V-5201. A query that began just after all coordinators restarted lacked connected switches for good

**Open, and seen once.** Found by the model that had changed the schedule, in the record of [a run with 4,000 real switches](../runs/real-fleet-on-one-schedule.md).

One query was confirmed while the switches were still reconnecting after all five coordinators had lost power. The last revisions of its first three epochs lack 160, 31 and 2 switches that the other queries' have. Its answers name them as `missing`, so none is wrong.

The cause is not traced. Most likely those switches had not yet been sent the query when those epochs began, since a 201 [waits for their confirmation](K-13-first-epochs-lack-switches.md) only if they are connected, and only for 1.5 s. It has no marked test.
