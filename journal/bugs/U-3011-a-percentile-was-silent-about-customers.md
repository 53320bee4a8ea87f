# U-3011: `percentile` was silent about customers that it lacks

**Fixed.**

**Found by** a model that tried the product as a new operator, and had not written it.

**How it showed.** `percentile billing --key acme` printed only headings and exited with 0, though the list had no such label. An idle customer had no row.

**Cause.** The API lists only the keys that a series shows, and the command printed that as it came. Only `query history` checked a key against its list.

**Fix.** `percentile` and `series` use the same check, so a label that the list lacks is an error, and an idle one gets a note. Without `--key`, `percentile` names the list's labels that have no row, or says that `--top` cut the table. They get no row of 0, since an unlisted key is only known to be small.

**Test.** `PercentileCommandTest`.

**Cost.** Two more requests, for the query and its list.
