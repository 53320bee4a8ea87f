# C-3006: A live top panel jumped back in time

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** When the newest answer had under three keys, the panel went back two minutes, and showed a flood that had ended.

**Cause.** `addsToSeries` hid such answers, so that steady keys would not seem to vanish on sampled routers.

**Fix.** That guess is deleted. A key that the newest answer does not list shows its upper bound.

**Test.** `ConsoleCoverageIT.aPanelEndsWithTheNewestAnswerAndItsMeanCoversAnUnfinishedStep`, on a made-up series. No test has a series that is really days old.

**Cost.** On sampled routers, small keys' layers end before the plot does, and their means are shown as lower bounds.
