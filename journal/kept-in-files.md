# Rules, destinations and lists in files

## The problem

In an operator's trial, 500 queries applied from git in 57 s, but their alert rules had to be scripted through the API. No page of the console could upload a list, and the editor's error named an HTTP call.

## The design

`query apply` also takes YAML files, with `lists`, `destinations` and `rules`. The choices were made by reasoning.

| question | choice | what lost, and why |
| --- | --- | --- |
| Which format? | YAML, beside the files of queries. | New statements in the query language would put secrets and paths in a grammar that the API parses too. |
| How does a dry run know that a secret changed? | The coordinator compares, and names the settings that differ (`…/explain`). | A listed digest could be attacked offline. Always saving would make every dry run differ. The cost is that an administrator can test guesses of a password, one request at a time. |
| A parameter on `PUT`, or a path of its own? | A path. | An older coordinator ignores a parameter, and would save. |
| A token that the file leaves out? | It is kept, and the coordinator refuses to carry it to another server. | Dropping it loses what nobody can read back. A blank value is an error, since it is mostly an accident. |
| Are destinations pruned? | Never. | They have no owner, so one repository would remove another's, with its secret. |
| What does `--prune` remove? | Only kinds that the files have. | Scripts that apply queries alone would otherwise have lost every rule. |
| A rule whose settings change? | The new one succeeds the old one, with the wait that a replaced query's rules get (`Handover`). | Removing first leaves epochs unwatched, and withdraws routes in mid-attack. |
| Who reads a spreadsheet for the console? | The coordinator, with the classes that the command line uses. | A second reader in JavaScript would have had to repeat 600 lines about separators, headings and decimal marks. |

The parser's own messages quote the line, which may hold a webhook's URL, so `Setting` gives only a line's number or a field's place.

The reader keeps a file in memory once for each separator that it tries. That is harmless in the command line, but 16 MB of one-letter rows would be 8 million rows, three times over, in a coordinator. So it counts separators and lines first, and refuses.

## Files as spreadsheets save them

Two samples were saved again in 119 ways, and sent to a live cluster. Separators, byte order marks, titles, line ends and ways of writing numbers gave the same list, and damaged cells a refusal that named their line or prefix. Three faults were fixed:
`Globex` beside `GLOBEX` became two customers in silence, and now gets a note; full-width brackets became part of a column's name; and the refusal of `LIMIT (MBPS)` did not say that it may be bytes.

## What a dry run cannot say

A query on a list that the same run would add cannot be priced, and its row says so. The room for lists and the quota of rules are checked only when they are saved.
A list that drops a column is refused while a standing query uses that column, even if the same run edits the query. A second run then saves it.
