# C-3015: A series' link and CSV differed from its screen

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** The range was not in the link. "Series as CSV" had other steps than the plot, and could be only a header. An answer's CSV had no byte-order mark.

**Cause.** The range was a component's own state. The file has the percentile's steps, which are what a bill needs, and its button did not say so.

**Fix.** The range is in the address. The button names its steps, and is off while there are none. One function saves every CSV file, with the mark.

**Test.** `ConsoleDetailsIT.aSeriesLinkHasItsRangeAndItsFileNamesItsSteps`. `ConsoleClaimsIT` now expects the mark.

**Cost.** A script that reads a file saved from the console must skip the mark. The API's and the command line's are as before.
