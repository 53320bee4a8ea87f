# C-3005: On long ranges, live figures were minutes old, and a mean was one sample

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** At 7 days the figures were eight minutes old. A month's mean was 105 Mbps, for about 37.

**Cause.** After the last whole step of up to two days, the page read only a sample of the answers, and weighed each as the whole stride.

**Fix.** That time is covered by hours, five minutes and minutes of the series, and then by every answer. A mean weighs each point by the epochs that it covers.

**Test.** `ConsoleCoverageIT.aPanelEndsWithTheNewestAnswerAndItsMeanCoversAnUnfinishedStep`, on a made-up series. No test has a series that is really days old.

**Cost.** Up to three more requests for each panel when the page opens. A step is no longer asked for before it has ended.
