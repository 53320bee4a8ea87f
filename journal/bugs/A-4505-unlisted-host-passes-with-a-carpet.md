# A-4505. A range with no query for hosts drops a host's prefix near a carpet

**Open.** A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

As [A-4502](A-4502-listed-host-passes-with-a-carpet.md), but the range is the only query. The host's /24 did not touch the carpet: a quiet /24 lay between them.

## Cause

One unlisted host is taken from all the neighbours together, so a key that is mostly one host just under the threshold borrows the carpet's traffic. The range's answer cannot tell it from a piece of the carpet.

## What a fix needs

Without passing together, a range alone drops almost no carpet. So a fix must either ask for a query for hosts, or have the range state its largest unlisted host. A query for hosts with at most half the range's threshold avoids the bug today.

## Test

`WideRoutesTest.aRangesPrefixThatIsMostlyOneUnlistedHostDoesNotPassWithTheCarpetBesideIt` is marked as expected to fail.
