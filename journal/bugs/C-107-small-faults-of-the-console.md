# C-107. Small faults of the console

**Fixed.** Each is in the table.

## How it showed

Found by a model that tried the console in a browser and had not written it.

## Cause

Each had its own, in the page concerned.

## Fix

| fault | now |
| --- | --- |
| On a phone, a key's plot was far out of view | Choosing a key scrolls to it |
| The CSV ignored the search, and a search with no match said nothing | The file has the keys found, and the table says if there are none |
| Follow-ups kept a green `ok` in an outage | They are marked overdue |
| After an outage, Alerts kept an error for up to 30 s | A failed read is repeated within 2 s |
| A revoked token's secret stayed on screen | It goes |
| Adding a rule that exists said nothing | The form names that rule |

Four were mended in `43ab4b1a`: the advice for `10 Gpbs` and `1,5%`, the hidden interval on a phone, *Go to a time* taking tomorrow, and the heading *Signed out* for a wrong token.

## Test

`ConsoleFiguresIT`, `ConsoleOutageIT`, `ConsoleAccessIT` and `QueryTextTest`.

## Cost

None.
