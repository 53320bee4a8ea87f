# C-101. The console's edit undid a colleague's

**Fixed.** An edit sends only the fields that were changed in the form.

## How it showed

Found by a model that tried the console in a browser and had not written it. While the form was open, a new threshold and filter were saved elsewhere. Changing only the name then undid both.

## Cause

`patchOf` sent every field.

## Fix

It sends the fields that differ from the version that the form was opened on. If one of those has also been changed elsewhere, the page refuses, and shows the newest text.

That check is a read before the `PATCH`. Two edits of the same field that are in flight together are ordered by the log, as in the API.

## Test

`ConsoleColleaguesIT.anEditSavesOnlyWhatWasChangedInTheForm` and `anEditOfWhatAColleagueHasChangedIsRefusedUntilThePageIsReloaded`.

## Cost

One more read at each pause in the typing.
