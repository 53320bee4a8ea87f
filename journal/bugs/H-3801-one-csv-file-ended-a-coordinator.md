# H-3801: One CSV file ended each coordinator that got it

**Found by** a model that tested the API's guards and limits, and had not written them.

**How it showed.** A file of 10 MB, with 256 columns and labels of 8,000 characters, ran a coordinator out of memory at any heap. A client that then tried the next one ended that too.

**Cause.** The sheet was written out as JSON before any label or column was checked. That repeats each label in every column: 2.4 GB.

**Fix.** Labels, columns and values are checked as they are read, and the list is built from the sheet with no JSON between. The separator is chosen by the first 1,000 rows, and the file is then read once, where it was read whole for each of three. Two hash maps whose keys could not be compared were quadratic for equal hashes, and no longer are.

**Test.** `HostileSheetsTest` reads 20,000 seeded random files and 15 of the largest kinds in a heap of 400 MB, with a cap on processor time. On a busy machine the slowest took 4 s (a million near-addresses), a full list 2.3 s, and this bug's file 0.5 s.

**Cost.** A file may have 100,000 comment lines.
