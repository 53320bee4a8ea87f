# G-101. A label that left its list lost its limit, while a window still counted it

A list's new version gave two labels' prefixes to other labels, as when a customer is renamed. A window of 30 s still held their traffic, and judged it by `ELSE`.
A customer at 6.4 Gbps with a limit of 40 Gbps fired an alert, and one at 32 times its limit left an `ok` answer.

## Cause

`KeyThresholds` looked only at the version of the window's last epoch. The lab's oracle had the same blind spot: it took a key's limit from the present label of one of its records.

There was a second half, which the first report did not show. A query is counted at its least limit. If the smallest customer leaves, the switches count more coarsely at once, and that customer's traffic in the window can no longer be resolved.

## Options

| option | why not, or why |
| --- | --- |
| keep the values of labels that have no prefix, as the request gives them | A user who renames a customer sends no limit for the old name. |
| store each key's limit in its pane | A pane holds only keys above its floor, so it can miss a label's last limit. |
| carry departed labels inside the list's content | Equality, retries and size limits all read that content. Renaming 100,000 labels would not fit, and every switch would be sent them. |
| **look the label up in the earlier versions** | Coordinators already keep superseded versions. Nothing new is stored, and the log's outcomes do not change. |

## Fix

A label's limit is that of the newest version, inside the window, that has the label. Coordinators keep a list's superseded versions for 60 epochs if a window judges labels by it.
The plan tells switches those versions' least limits where they are lower than the present ones (`FormerLimit`), so the window is counted as finely as before until the old epochs have left it.

## Test

`DepartedLabelsTest`. On real processes, the renaming above now lists only the small customer, at its own limit, and fires nothing.

## Cost

A least limit that is merely raised also holds for one more window. Admission at first priced the newest version alone, so for up to five minutes that query could use more than it reserved.
It now holds the lower of the newest limit and the one at which switches count the open epoch (`Reservations.holding`), and assesses a list's change the same way. `FormerLimitTest` fails without that.
A list that changes in every epoch keeps 60 more versions on each coordinator, at up to 2 MB each.
