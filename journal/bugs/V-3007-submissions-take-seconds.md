# V-3007. Submissions take 1.9 s at the median in a large fleet

**Open, and not reproduced.** Found by a model that ran 4,000 real switches through faults and had not written the code ([the run](../runs/real-fleet-of-0.2.0.md)). Ten requests also got no reply in 30 s, perhaps all in an outage.

The likely cause is only reasoned. A 201 [waits for the switches to confirm the query](K-13-first-epochs-lack-switches.md), for up to 1.5 s, and only 0.1% of them may be passed over as slow. In that run 20 to 70 switches were on an overloaded machine.
That patience and two commits between sites make about 1.9 s. [An earlier trace](../where-a-submission-waits.md#the-trace) found the same wait whenever switches were short of processors.

Not waiting for a switch that is behind would let an outage keep the query from it, so that was not done without a trace. It has no marked test.
