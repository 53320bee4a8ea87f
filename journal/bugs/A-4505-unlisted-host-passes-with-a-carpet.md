# A-4505. A range with no query for hosts dropped a host's prefix near a carpet

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

As [A-4502](A-4502-listed-host-passes-with-a-carpet.md), but the range was the only query. The host's /24 did not touch the carpet: a quiet /24 lay between them.

## Cause

One unlisted host was taken from all the neighbours together, so a key that was mostly one host just under the threshold borrowed the carpet's traffic. The range's answer could not tell it from a piece of the carpet.

## Fix

The merge could, since it has every address's count. A range's key now states `part_upper`: the upper bound at the largest observation of a longest prefix inside it. The proof already covers every prefix of every length, so that takes no more of delta. In a window, an address that a pane moved up had at most the pane's floor, which the bound allows for.

A key joins its neighbours only if that bound, or an answer for hosts, shows that no host has over half of what the key has beyond an even share. Without a bound it awaits approval.

| option | why it lost (only reasoned) |
| --- | --- |
| ask for a query for hosts | a range alone would drop no carpet |
| pool only keys of one length, which touch | the host's prefix can be such a key |
| no host may have half of the key | a dense carpet is listed as /31s, and would not be dropped |
| use the host's estimate in place of its bound | at a loose epsilon the host can be far larger |

## Test

`WideRoutesTest.aRangesPrefixThatIsMostlyOneUnlistedHostDoesNotPassWithTheCarpetBesideIt`, beside `aRangeDropsACarpetWhoseKeysHaveOnlyTwoHostsEach`. Their model now states the new bound, with twice its error added. `PrefixRangesTest.aKeyStatesTheMostThatOneOfItsAddressesHas` holds real meters and merges to it, with a window and with samples.

The tester's script failed before the fix. It and its control passed after it, once each, at load averages of 70 to 90.

## Cost

About 22 bytes and one more interval for each wider key of a range. It was not timed.
A range alone drops no carpet before `upgrade finalize`, since reducers state no parts on the old wire, nor by an extended revision. It also spared real carpets, until [A-5104](A-5104-a-range-to-blocks-dropped-no-carpet.md) and [A-5105](A-5105-sampling-error-hid-a-dense-carpet.md).
A key with several large unlisted hosts still counts as a piece of the carpet.
