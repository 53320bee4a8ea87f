# C-3017: Narrow screens hid what matters

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** At 1,350 pixels or less, the top tables hid the mean by which they are sorted. On a phone, "Follow up" covered an alert's estimate, and prefixes broke inside their length.

**Cause.** The style sheets dropped the mean, made buttons stick to the right edge, and gave keys a fixed part of the row.

**Fix.** The mean always shows: the overview has one column up to 1,200 pixels, and on a phone the bounds take a second line. An alert's button scrolls with its row. Keys get the width that they need.

**Test.** `ConsoleDetailsIT.aPanelShowsItsMeansAtEveryWidthAndRangeAndWarnsBeforeItIsCancelled`, and the phone's steps in that class's tests of alerts and follow-ups.

**Cost.** A phone's rows are taller.
