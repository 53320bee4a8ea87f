# H-3805: A file that named `#` or a quote as its separator got 500

**Found by** a model that tested the API's guards and limits, and had not written them.

**How it showed.** `sep=#` and `sep="` got 500.

**Cause.** The CSV library throws if the separator is its quote or its comment mark.

**Fix.** Those get a 400 that names the separator.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`, and `HostileSheetsTest`.

**Cost.** None.
