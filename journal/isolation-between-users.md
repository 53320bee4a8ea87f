# One user's load and another's answers

Four kinds of heavy but legal use harmed other users. Each run had three cold coordinators with 2 GB heaps, four switches and all clients on three cores of a busy machine (load 20 to 60 on 32 cores).
A *witness* followed one small query at each coordinator, and the tables give the worst. Each row is one run. Other parts of the code changed between rows too.

## A rush of submissions

200 operators each submit 25 queries, all at once. Each coordinator let 64 into the log, where answers queued behind them. Commands that timed out were sent again, on top of their first copies.

| | late epochs | longest wait | longest silence | 201s of 5,000 |
| --- | --- | --- | --- | --- |
| before (its last part beside a build) | 19 of 21 | 19.8 s | 18 s | 205 |
| eight threads for planning, and running totals in the state (`QueryTotals`) | 9 of 42 | 4.0 s | 3.0 s | 4,920 |
| and a backlog waits while an epoch is published (`AnswersFirst`) | 0 of 39 | 1.5 s | 1.1 s | 5,000 |

The first guess was that cheaper commands would be enough. A profile of the second row showed no hot spot: every change of the plan costs a little on the log's threads and on `reports`, which have the highest priority.
Pricing had a quarter of the samples that `reports` had. So the changes must keep out of the answers' way. A request that finds no backlog is never held.

The cost is that the rush takes 192 s, at 26 queries a second. A low priority for the planning threads [starved batches](batches.md#what-failed), and was undone. Group commit of single submissions was not tried.

## Cancelled queries

Queries stay in the heap until their answers expire. An unlimited token's already took no room from operators. But all operators shared 48 MB, which twelve could fill, or the usual churn in 22 hours.
That room now grows with the heap, to 96 MB of 2 GB. A further eighth of the whole is kept for owners with under 64 kB on record. `QueriesOnRecordTest` fills the room with twenty owners, and a new one still gets its 201.
Weeks of retention would need cancelled queries in the store.

## Slow readers

2,000 readers take 20 kB a second of a 1 MB answer. Each stream had given its socket the whole answer, which copied it to direct memory.

| | errors of direct memory | longest silence | resident |
| --- | --- | --- | --- |
| before | 5 | 3.6 s | 2.7 GB |
| slices of 32 kB; a stalled stream keeps only its place | 0 | 3.3 s | 2.4 GB |
| and one slice a turn, giving the event loop back every 10 ms (`Turns`) | 0 | 0.35 s | 1.8 GB |

Slices alone still filled 2,000 sockets' buffers in one task. The resident memory that remains was not broken down. The slices are garbage in a heap that may grow to 2 GB.
A stalled stream reads its answer again, so those from disk are shared in a bounded cache (`RereadEvents`). These runs did not exercise it.

## Consoles

200 streams ask for `top=1` of 30 answers with 5,000 keys. Each scanned every byte of each, to count the keys. An answer is now scanned once (`KeyOffsets`).
The witness's longest silence fell from 1.39 to 0.42 s, and a console had its last answer after 0.7 to 1.0 s, where it had taken 3.6 to 4.0 s. That was measured before `Turns`.
