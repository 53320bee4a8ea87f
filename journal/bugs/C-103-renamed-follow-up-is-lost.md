# C-103. A renamed follow-up stood on, and was shown as not running

**Fixed.** Follow-ups are found by the name that they were submitted with.

## How it showed

Found by a model that tried the console in a browser and had not written it. After a rename, *Cancel the follow-ups* left that one standing.

## Cause

The page found follow-ups by their present names.

## Fix

An edited query shows its `first_name`, which the state has always kept. Matching by key and filter was rejected: it would claim, and cancel, a query that somebody wrote by hand.

## Test

`ConsoleColleaguesIT.cancellingFollowUpsNamesTheirRulesAndIncludesARenamedOne`.

## Cost

One more field in the API.
