# C-102. Cancelling follow-ups removed their rules without a word

**Fixed.** A dialog names the queries and their rules first.

## How it showed

Found by a model that tried the console in a browser and had not written it. A colleague's rule on a follow-up went with it. A double click also submitted follow-ups anew.

## Cause

The button cancelled at once, and *Submit the follow-ups* then appeared beside it, under the second click.

## Fix

The button opens a dialog, as *Cancel query* does, so a second click reaches nothing on the page.

## Test

`ConsoleColleaguesIT.cancellingFollowUpsNamesTheirRulesAndIncludesARenamedOne`. The two cases of `ConsoleIT` that cancel follow-ups now confirm the dialog.

## Cost

One more click.
