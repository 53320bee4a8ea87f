# Testing the gate, floods and the start's price

A model that had not written the code read it, and ran it in virtual time from `fe7f289c`, on a busy machine. **It found no wrong `ok` answer.** `OwnCaptureIT` and `LiveLinkBenchmark` ran after the fixes. No gate was tried behind a real capture.

## What held

| question | how it was checked |
| --- | --- |
| Is a packet stopped that some query would have sampled? | `GateTest`'s comparison with an ungated sampler, with 40 new seeds, eight more filters with negations and lists, and floods that change their family. No sample or total differed |
| Do the queries and the secret change with the epoch? | A real switch with its gate's thread and helpers, whose plan changes at each close, and whose secret is replaced once. All merged answers were `ok`, and held the true counts. It is now `GatedSwitchTest.eachEpochIsScreenedByItsOwnQueriesAndSecret` |
| Are a full link's answers true behind a gate? | The oracle checked all 488 answers of a cold epoch of `carrier,seed=90417`, with that link as the only contributor. None was wrong |
| Can thresholds fall, or a parcel reach another epoch? | Read only. They fall only while the gate lets all through, and a parcel of another epoch is refused |
| Is a full queue declared? | Read only. It leaves packets in the rings, whose drops were counted before |
| Were replaced tests weakened? | No. The three replacements have the same bodies or stricter ones |

An edit of a prefix list, a step of the clock and a paused process were reasoned about, and not run.

## What failed

| bug | state |
| --- | --- |
| [PF-951](../bugs/PF-951-a-parcels-totals-came-too-soon.md): a cold epoch behind a gate degraded 116 queries inside their envelopes | fixed |
| [PF-952](../bugs/PF-952-the-mix-saw-only-what-passed-the-gate.md): admission was not told of a shift in stopped traffic | fixed |
| [PF-953](../bugs/PF-953-totals-filled-the-gates-queue.md): the queue held fewer packets than were priced | fixed |
| [PF-954](../bugs/PF-954-a-short-burst-defeats-the-forecast.md): a burst of 100 ms on an idle network degraded 170 queries inside their envelopes | fixed |
| [PF-955](../bugs/PF-955-one-count-opens-the-gate-to-a-flood.md): one distinct count made the gate pass a flood | fixed |
| [PF-956](../bugs/PF-956-a-captures-price-is-not-its-own.md): a capture's price ignores IPv6 and the gate's core | fixed |
| [PF-957](../bugs/PF-957-a-cold-or-flooded-epoch-degrades-a-few.md): a few queries are degraded in some cold or flooded epochs | open |
