# O-4703: `5G` under `Account limit` was still read as bytes

**Found by** a model that tested the fix of [U-3012](U-3012-a-limit-of-5g-was-read-as-bytes.md) and had not written it.

**How it showed.** The import succeeded with a limit of 5,000,000,000 for the whole window. Under `Limit` it was refused.

**Cause.** `LimitColumn` looked for words such as `count` inside other words, and found it in "account" and "country".

**Fix.** Only a whole word of the heading counts.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`.

**Cost.** `5G` under `maxbytes`, written as one word, is no longer read.
