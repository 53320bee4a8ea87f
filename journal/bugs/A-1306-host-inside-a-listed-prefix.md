# A-1306. A host's flood inside a range's listed prefix can get a wider route

**Open.** It was found by reading, and shown with made-up answers.

A rule on `dst_ip/16..32` has long listed a /16 for a spread flood, and a flood on one host in it begins. While that fills the window, the key narrows through the prefixes around the host. Each continues the /16's run, and so fires at once.

If the /16 is dropped already, that harms nobody. If `--shortest-v4 24` has refused it, the host's /24 is dropped until its hold-down ends. So a range should begin no wider than `mitigate` may drop.

A steady carpet near its threshold moves between lengths in the same way, and might never fire if each had to serve its own wait. A fix could count only the runs of keys that `mitigate` has not refused.

## Test

`AlertDeliveryTest.aHostsFloodInsideAListedPrefixGetsNoWiderRouteOfItsOwn` is marked as expected to fail.
