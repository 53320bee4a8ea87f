# H-3802: Queries by customer on a full list stalled admission for everybody

**Found by** a model that tested the API's guards and limits, and had not written them.

**How it showed.** With 250 to 300 queries that each named one of 100,000 customers, every coordinator used over a core, and other owners' submissions got 503.

**Cause.** Each selection from the traffic sample inflated the list's labels twice to find one label's number, and each refresh selects several times for every query.

**Fix.** `LabelLookup` decodes a version once, and finds a label by binary search. It also holds the table of prefixes, which was built again after each collection. Switches keep the streaming way, since they resolve labels once for a plan and have less memory.

**Test.** `LabelLookupTest` holds it to the switches' way on labels with odd spellings, and checks that it is built once.

**Cost.** About 15 MB on a coordinator for each version of a full list that admission uses, held softly (reasoned, not measured).

**On real processes,** with four cores of a busy machine (a load of 55 to 100 on 32). All 500 queries were admitted, in a run of 69 s that also starts the lab and measures for about 40 s. Idle coordinators then used 0.46 cores, against 0.37 with the same customers named by prefix. Plain submissions took 0.1 to 1.9 s, against 0.1 to 1.4 s.
