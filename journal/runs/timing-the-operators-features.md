# The operators' features, tried and timed from outside

A model that had written none of them used the console in Chromium, at 1,300 and 375 px, the command line and the API. All processes were real, and the traffic was generated.

- The **small** cluster had 8 sampled switches (`sampled,seed=417`), on four cores that the browser and the commands shared.
- The **large** one had 4,000 (`wide,seed=90211,load=0.05`), on 27 cores.
- Both had 2,000 customers, whose names hold HTML, formulas, quotes and Hebrew. The small one had 400 days of generated history for them, which was not that of `HistoryBench`.

Other work kept the machine's load at 25 to 110, so times are upper bounds. The API's are the range of three requests, and the others are of one run.

## Times

Each cell has the small case, and then the large. The command line's small cases ran at a load of 107, and before the second of its two fixes below. The console's editor and upload first wait 250 ms for typing to pause.

| ms | the cases | API | command line | console |
| --- | --- | --- | --- | --- |
| status | 8; 4,000 switches | 3–5; 7–16 | 1,660; 880 | 70–220; 40 |
| devices, Fleet | the same | 4–7; 38–43 | 1,570; 1,150 | 70; 130 |
| a chosen threshold, priced | the same | 12–17; 9–18 | 1,750; 1,150 | 390; 310 |
| the same with 3,000 prefixes | the same | 36–63; 28–105 | | |
| a total, added | the same | 56; 111 | 2,350; 1,860 | |
| `LIMIT 1000`, added | the same | 55; 107 | 1,980; 1,210 | |
| a range of prefixes, added | the same | 62; 1,725 | 2,920; 1,140 | priced in 350; 310 |
| `AT LEAST`, added | the same | 55; 98 | 1,670; 2,450 | priced in 350; 330 |
| the overview | the same | 5–9; 7–9, when it is on | 1,470; 1,420 | 430–710; 6,700 just after it was turned on |
| a series, top 24 | a day; a year | 45–54; 550–780 | 2,010; 2,600 | 140; 770–1,110 |
| a percentile of all keys | a day; a month | 44–58; 660–910 | 1,700; 2,760 | 130 for a few minutes |
| a series as CSV | 25 MB | 970–1,410 | 4,540 | 120 for a few minutes |
| a list's preview | 20; 100,000 prefixes | 4–6; 1,320–1,520 | | 340–410; 2,670–3,010 |
| a list, saved | the same | 47; 1,150 | 1,750; 5,290 | 310–430; not timed |
| a list, shown | the same | 3; 62–93 | 3,040 for the large | 380–590 for the large |
| a refusal | a bad step; too many keys | 2–3; 91–113 | | |

The slow additions among 4,000 switches were not traced.

## The worst gaps

| | before | after |
| --- | --- | --- |
| `apply` of 40 queries and 40 rules, 4,000 switches | 8.3 s | 3.0 s |
| `apply` of 200 and 200, 8 switches | 16.8 s | 7.8 s; 8.4 s with 4,000 switches |
| `status`, three times in turn | 1.55, 1.49, 1.44 s | 0.93, 1.25, 0.95 s |
| a month's 95th percentile ([how](../history.md#reading-on-several-threads)) | 1.5 to 2.0 s | 0.5 to 0.8 s |

**`apply`** waited for every switch once for each query, and now sends new queries in batches. Its new figures include the rehearsal that it now makes. Rules are still added one by one.

**Every command** took over a hundred times as long as its request. It read the options of all commands, and now reads only its own, which saved 0.4 s of processor time by itself. The JVM then waited 300 ms at its exit for the HTTP client's thread, which is now ended.
What is left is the loading of classes. A class archive and an ahead-of-time cache each saved about a quarter, and were not kept: they need a writable place and a training run, and the archive printed errors among a command's results.

A list of 100,000 prefixes takes 0.6 to 1 s to read. No part of that has over 30%, so it was left.

## What was found

- [A refused `apply` changed everything else](../bugs/Y-5-a-refused-apply-changed-the-rest.md). With the fix, a refusal of an owner's 101st rule took back 100 rules, 103 queries and a list.
- [A customer's flood had no incident of its own](../bugs/Y-6-a-flood-filed-under-a-port.md).
- [The routers' file for Compose was refused](../bugs/Y-7-the-compose-example-was-refused.md).
- [An upload's preview promised too much](../bugs/Y-8-a-preview-accepted-a-list-without-room.md).
- A label of 60 letters made a query's page 472 px wide on a phone. It now wraps, which was checked by eye and has no test.
- The owners in "Who uses the room" added up to 19%, beside 40% reserved. The page now states the rest.

Labels stayed text in the pages, the CSV files, the Markdown report and the webhook's message. The report for a customer was only seen for an address.

About 230 variants of six kinds of file were tried, as people, Windows and spreadsheets save them: a list, switches' names, routers, YAML, queries as text and JSON, and also a token's file. None was misread without a note.
Two messages about YAML did not name the cause, for a no-break space and for an empty value. The first is now read as a space, and the second is named. A file of queries that is empty is taken at its word, so with `--prune` it cancels them all.
