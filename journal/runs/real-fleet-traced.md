# Where 4,000 real switches' answers wait

## The questions

[The last run](real-fleet-of-0.2.0.md) left two that one machine cannot answer, since the switches' generators need about 200 cores in a storm.

1. Why did "counted" to "totalled" take a second in five calm epochs of 23, and the merge 760 ms where its limit is 320? When do healthy switches' seals arrive, and why are the last ones last? What is slow in the first epochs?
2. After a site's cut of 27 s, is any report lost, and how fast is the backlog worked off?

With 32 machines the switches' were 92% busy in a storm, so the smallest cluster that answers has 40 for them, 5 for the coordinators and one for the clients.
