# O-3604: `members drain` succeeded with nowhere for the switches to go

**Found by** a model that tested the operator's tools and had not written them. It drained one of two aggregators while the other was dead, and every answer then had no switch.

**Cause.** The command counted dead aggregators as left, and waited only for the drained one to be empty.

**Fix.** It changes nothing unless an aggregator stays that can be reached, and succeeds only once the others are home to as many switches as had a home before. `members remove` and `members add --no-aggregator` had the same mistake, and make the first check too. The API itself still refuses only to lose the last aggregator, since the log cannot know who is alive.

**Test.** Two tests of `ChangingSitesTest` fail without it. Its stand-in now moves switches, where they used to vanish.

**Cost.** If a switch dies during a drain, the command waits its minute and exits with 7.
