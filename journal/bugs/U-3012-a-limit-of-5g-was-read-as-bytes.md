# U-3012: A limit of `5G` was silently read as bytes

**Found by** a model that tried the product as a new operator would. Another found it in the console (C-3008).

**How it showed.** `5G` under the heading `limit` became 5 GB for the query's window, which is 667 Mbps over a minute.

**Cause.** A number with a scale and no unit was taken for an amount, though operators write rates so.

**Fix.** Such a cell is refused, with both readings, unless its heading gives a rate's unit or says what is counted, as `limit (bytes)` does. JSON is read as before.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`, beside `aFileWithOneReadingIsTaken`.

**Cost.** Files that meant bytes must say so.
