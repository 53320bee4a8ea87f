# G-307. An answer's CSV file differed from its page

**Fixed.** The file has the threshold as a rate and the key as it is shown, and says if a search narrowed it.

## How it showed

Found by a model that used the console in a browser, as an operator would. A threshold of 10 Mbps read 6250000, `tcp` was `6`, and a search silently left rows out.

## Cause

The file had the API's values, with rates only for the estimates.

## Fix

It gains the columns `key`, `rate_threshold`, `best_rank`, `worst_rank` and `keys_in_answer`, after the others, which keep their places. During a search the button says how many rows it saves, and so does the name of the file.

## Test

`ConsoleClaimsIT.aFileHasTheThresholdAsARateAndKeysAsShownAndSaysThatASearchNarrowedIt`.
