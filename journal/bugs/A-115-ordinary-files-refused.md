# A-115. Files as spreadsheets and Windows save them were refused

**Fixed.** Other separators, empty rows, titles and byte order marks are read. An unmarked file that is not UTF-8 is refused with a message that says so.

## How it showed

Found by a model that tested the clients and had not written them. It tried 13 ordinary files with `lists import`, `query apply` and `mitigate --allow`. One got only "Input length = 1".

## Cause

Each command read files in its own way, and took only plain UTF-8.

## Fix

All use `TextFiles`, which follows a mark for UTF-8 or UTF-16. `Spreadsheet` finds the separator and the first entry.

Windows-1252 is not guessed at. Its bytes are valid in other code pages too, and a wrong guess would save a wrong label.

## Test

`TextFilesTest`, `NamesCsvTest` and `RefusedChangesTest.jsonWithAByteOrderMarkIsNotRefused`. On real processes ten of the 13 files are now read, and the three in Windows-1252 get the message.

## Cost

None.
