# I-34. Answers from NetFlow v5 lack all IPv6

## How it showed

Found by an independent tester of the clients and connectors, at `a7807149`. A link carried 500 packets an epoch of each family. With `softflowd -6 -v 5`, which the guide said would work, and with pmacct's v5, every answer was `ok` and exact, and lacked the IPv6 key.
Both probes listed it over v9 and IPFIX.

## Cause

The format has no place for IPv6, and a v5 stream is taken as evidence of all its router's traffic.

## Fix

None in the code. The guide no longer offers v5 for a link with IPv6.

We looked for a sign in the exports. softflowd read two captures, one of 100 IPv4 packets and one with 100 IPv6 packets among them. Its v5 exports were the same, byte for byte.
So a switch can only count both or neither, unless its operator says which it has. A setting that promises a link without IPv6 would end the wrong answers.
It was not written, because every healthy v5 router would be `missing` from nearly all queries until it had that setting.

## Test

`ExportedCountsTest.aDualStackRouterThatExportsNetflowV5IsNotTakenToBeWhole` is marked as expected to fail. The tester's case with softflowd was run again, and was wrong in 5 epochs of 5.

## Cost

None.

## How it was closed

A v5 stream now counts only with `families: [ipv4]`, or once another stream from its address has carried IPv6. Otherwise the switch is `missing`, and prints that line (`exporter_without_ipv6`).
It cannot stop at its start, since a listener learns the version only from the first datagram, and stopping then would let one datagram end a process that serves many routers.
`ExportedCountsTest.aDualStackRouterThatExportsNetflowV5IsNotTakenToBeWhole` passes, and `netflowV5CountsIfAnotherStreamHasTheRoutersIpv6` is its control.
