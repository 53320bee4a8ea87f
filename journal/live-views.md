# Live views: every key of the last minute

## The problem

A scrape and the console showed one answer. With a late router that is an older one, and when the router fails, no choice of one answer shows both its last flood and a new flood elsewhere ([A-811](bugs/A-811-scrapes-pass-over-a-flood.md)).
Three fixes had tried to choose better. The last compared the keys of overdue answers, which took many seconds ([A-982](bugs/A-982-overdue-router-stalls-the-status.md)).

## The design

The current answer has a plain rule: the newest that has the switches which [the roster](switch-roster.md) calls late. It is chosen from memory. Beside it, `RecentKeys` gives each key's peak over every answer and revision that was published in the last minute.

| option | result |
| --- | --- |
| Put the peaks in `highwater_key_bps` | Not built. A scrape would mix answers under one status and one bound |
| Keep every key of every answer in memory | Not built. A minute at the limit of 200,000 keys an epoch is about 500 MB |
| Read only the first keys of each answer, and remember lists of up to 20 | Built first. A default scrape took 0.5 to 2.2 s, but one of 50,000 keys took 9 to 22 s, since it parsed 1.2 million keys each time |
| Also drop each key that a later answer surpasses, and remember the rest within a tenth of the heap | Chosen. See below |

## Sharing a scrape's room

Each query in turn got an even part of what was left, so the first of 501 queries got 9 of 5,000 keys though the others were empty ([A-993](bugs/A-993-empty-queries-cut-a-scrape.md)).
The queries now go in order of their number of keys, which is max-min fairness. `answer_keys_omitted` could not be watched by a rule, since `top` cuts keys on purpose. `answer_keys_crowded_out` counts only the others.

## Measured

500 queries listed 301 keys each, and a router's switch was killed amid a flood. One coordinator had 700 MB and only the first compiler, on three cores of a busy machine. Each column is one run of 100 s, so these show the order of magnitude only.

| request, in seconds | `2fe60105` | first version | chosen |
| --- | ---: | ---: | ---: |
| status | 0.3 to 13.7 | 0.01 to 0.25 | 0.01 to 0.12 |
| default scrape, after the first | 0.6 to 3.0 | 0.5 to 2.2 | 0.4 to 0.9 |
| the first scrape | 2.9 | 3.9 | 2.3 |
| scrape of 50,000 keys, every 25 s | 0.7 to 3.5 | 9 to 22 | 8.0, falling to 2.8 |

A default scrape grew from 1.8 to 3.0 MB, since each peak is two more series. The largest scrape costs more than before, most of all the first time, when it reads a minute of answers.

## Why the largest scrape was slow

A profile put half of its time in reading answers a second time. The 24 MB were full after 68 peaks of each query, so the other 32 of its 100 passed on to the next query. That one then wanted more keys than had been remembered, and parsed a minute of answers again, for peaks that could not fit either.
Now a query's even part is written first, and more peaks are sought only if there is room for them.

With 500 queries of 300 keys, in one process, the serving thread took 4.2 s for the first scrape and 0.85 to 1.1 s for each of seven more. It now takes 2.0 s, and 0.45 to 0.8 s. All eight replies have the same length and hash as before.
That is one run of each, on a machine whose load differed. Of what is left, nearly a third is building JSON trees, which was left alone.
