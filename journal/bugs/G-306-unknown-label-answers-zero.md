# G-306. A filter on a label that its list lacked answered zero in silence

**Fixed.** The API warns of it.

## How it showed

Found by a model that used the console in a browser, as an operator would. `dst_ip@customers = 'globex'` got "Fits" and then an exact 0, while the customer `Globex` was flooded.

## Cause

Admission checked that lists and columns exist, but not labels.

## Fix

Explanations, the replies to a submission and an edit, and a query that is read alone have `warnings`, with the label that differs only in case. The console and the command line show them.

A 400 was the alternative. It would break programs that save a customer's query before the list, which the manual allowed, and would miss a label that leaves its list later. A reply's warnings are saved with the query, so that a retry gets the same reply. A listing leaves them out, since each check reads the whole list.

## Test

`UnknownLabelsTest` and `ConsoleClaimsIT`.
