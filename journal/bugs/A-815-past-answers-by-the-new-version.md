# A-815. After an edit, past answers were described by the new version

**Fixed.** Each answer is described by the version that it states.

## How it showed

Found by a model that tested the clients and had not written them. After `--limit 0`, `query history` printed an old top 2 as "2 keys over 10 Gbps", where four were. After a threshold by label was edited away, the console said that a customer with 30 Gbps had had at most 10.4.

## Cause

The command line's printer and the console's plot used the query as it was when they read it.

## Fix

Both look the answer's version up. A watch reads the query again when it meets a version that it lacks. If that version is too old to be shown, or there is no majority to ask, they claim no threshold.

## Test

`ReadingAnswersTest`, and `ConsoleEditsIT.aPlotReadsEachAnswerByItsOwnVersion` in a browser.

## Cost

One more request for an edited query.
