# The console: 500 live queries in one tab

**Outcome.** The console reads one stream of excerpts, with each answer's largest key only. That is 164 kB an epoch for 500 queries, however many keys they list.

Measured on a 32-core AMD EPYC VM shared with other work (load average 80 to 140), in headless Chromium 156. Each figure
is from one run. Bytes and main-thread time were read from the browser's DevTools protocol.

## What the list has to fetch

The list must say at once which of 500 queries is degraded, so it needs every answer's head, but hardly any keys.

| option | result |
| --- | --- |
| the whole stream | 489 kB an epoch; it grows with the keys, of which admission allows 200,000 an epoch (about 19 MB, reasoned) |
| the stream with `top=1` (chosen) | 164 kB an epoch, whatever the keys |
| a stream for only the rows in view | not built: the counts above the list would be wrong for the other rows |
| polling a summary endpoint | not built: a second way to read answers, with its own lag and failover |

That is `./highwater lab up --profile demo,seed=3,markers,flood` with 500 queries: 218 of the standard mix, which was all of
it that fitted, four of our own, and repeats of the first ones. `curl -N "$URL/v1/answers/stream?top=1"` repeats the byte counts. The
saving is only threefold there, because those answers are short. The point is the ceiling. It does not cover `contributors` and
`missing`, which grow long when many scattered switches are away.

With that, a reload showed its first answers after 1.0 s and 1.3 MB, fonts and scripts included. Over 30 s the list used 1.45 s of the main
thread, its longest task was 50 ms, and the heap was 11 MB. It draws 50 rows at a time, and a row only when its answer changes.

Excerpts are cut from an answer's stored bytes without parsing, because streams do it on their event loop. They always carry
`key_count`, so that nobody takes one for a whole answer. `key=` does the same for a plot.

## At 4,000 switches

We ran `wide,seed=3,load=0.01,flood` for 100 s after a 74 s start, with the first version of the pages. Only 163 queries had been
submitted when we began to measure, so **4,000 switches and 500 queries have not been seen together**. The longest task on any page was
213 ms. `/v1/devices` is 1.7 MB, so above 1,000 switches the fleet page reads it every 10 s and not every 5. It is the console's largest
cost, and a compact form of it is the next thing to build.

## Failing over

`EventSource` cannot send a token or change hosts, so the stream is read with `fetch`. A frozen coordinator closes nothing, and
is given up when its comments stop. The watchdog counts its own ticks, not the clock, so that a page that was busy for a second does not
blame the coordinator (reasoned, not provoked).

## Wrong guesses

- The first browser test killed one coordinator, froze a second, restarted the first, and expected a majority. It never came: a
  restarted coordinator does not trust its disk while a voter is unaccounted for, which [recovery](../docs/recovery.md) lists as
  a price of its design. The test now lets the killed one rejoin, freezes the one in use, and then freezes a second.
- An estimate was first drawn as a dot on its interval. Most intervals are a few percent wide, and in the screenshots the dot hid
  them. Now the interval is a box, and the estimate a line across it.
- A read of a history was first abandoned whenever a new answer came. One that took over 5 s would never have ended. We saw that in
  the code, not in a run. Reads now queue.

## Lists, a customer's report, and who uses the room

These closed what an operator's trial had found impossible. The choices were made by reasoning and by looking at screenshots.

- **An upload is explained before it is saved,** since it replaces the whole list, and a wrong column or a cut-off file would otherwise remove customers in silence. [The coordinator reads the file](kept-in-files.md).
- **The customer's report is one piece of markup** that is shown, printed, copied and saved. Its plot is SVG, since a canvas is cropped in print and lost in a file. A public link was rejected: it would be the first page of data without a token.
- **How many more queries fit** first divided the free room by the mean reservation. With one query standing it said 6, because the processor's reservation includes what a switch spends without any query. It now uses what the newest queries added.
- **A follow-up's row opens five more follow-ups,** which are cancelled with their parent's. Follow-ups come last in the list of queries. Hiding them would have hidden what they take of a quota.
