# G-231. A stale `sampling_rate` was believed before the router's first options

**Open.** It is fixed where the options' template has come. Otherwise a switch that has just started believes a false `sampling_rate` until the router's first options. `StatedFactsTest.aStaleConfiguredRateScalesNothingBeforeOptionsThatComeUnannounced` is expected to fail.

A model that had not written the code gave a real switch `sampling_rate: 1000`. Its scripted router sampled 1 in 100, and first said so 75 s later. All 4 answers were `ok` and ten times too high, as at `2fe60105`.

An epoch waited only for the repeat of a statement, and a switch that has just started has none. It now waits for up to 62 s after the first record, if a template announces options with a rate. `StatedFactsTest` failed without that. The fix was not run on real processes.

The first form waited for every configured rate above 1, which also covers a router that sends the template only with its data. It delays the first minute of every router without options, and 14 cases that expect earlier answers failed, so it was narrowed. Remembering in the `.streams` file that a router states rates would close the rest without that cost, and was not tried.
