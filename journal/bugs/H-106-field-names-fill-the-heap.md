# H-106. Unknown field names end a coordinator

**Fixed.** A field name of over 512 bytes is refused before it is kept.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. With five new names of 49 kB in each body, it ran out of memory after 414 and 474 requests.

## Cause

`QueryJson.STRICT` lets Jackson keep field names in a shared table.

## Fix

A limit in the parser bounds its table at 3 MB. Turning the table off was rejected: Jackson then reads through a decoder that replaces bad UTF-8 without a word.

## Test

`QueriesTest.aFieldNameThatIsTooLongToKeepIsNotRead`.

## Cost

None. No known field is that long.
