# V-3007. Submissions got no reply within the client's 30 s

Found by a model that ran 4,000 real switches through faults and had not written the code ([the run](../runs/real-fleet-of-0.2.0.md)). Submissions took 1.9 s at the median, and ten got no reply in 30 s.

## The median

A 201 [waits for the switches to confirm the query](K-13-first-epochs-lack-switches.md), for up to 1.5 s. In that run 20 to 70 switches were on an overloaded machine. That patience and two commits between sites make about 1.9 s, which is reasoned.
[On one schedule](../runs/real-fleet-on-one-schedule.md#waits), with less starved hosts, the median was 710 ms. That wait is kept, and what is left of it is [V-3008](V-3008-the-mix-one-by-one.md)'s.

## The missing replies

That run had an outage of 32 s, and the client retries a 503 for 30 s, so those ten may have been refused properly. Its record cannot say.
We looked for a request that gets nothing, with 200 clients of one coordinator, no retries, 100 switches and a load of about 80:

| for 15 s | replies | median | slowest |
| --- | --- | ---: | ---: |
| all switches paused | 1,408 of 201 | 2.3 s | 6.5 |
| the two other coordinators paused | 70 of 201, and 826 of 503 | 1.3 | **17.3** |

The slow ones were in the queue for planning when the majority was lost. Each then held one of six threads for a second, to wait for an election of its own. So 200 take 33 s if the outage lasts.

## Fix

Commands share that wait. Within a second of a refusal, the next is refused at once if the log is still out of touch. The same run then had a median of 0.0 s for its 503s, and 5.2 s at the slowest, at a load of 75.

## Test

`CommandSubmitterTest.commandsThatFollowARefusalDoNotWaitForTheLogAgainAndAreSentOnceItIsBack`.

## Cost

A request that comes in an outage's last second gets a 503, where it might have been saved.
