# A-4501. A carpet on one /24 dropped its /16 if their rules had different windows

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

One /24 had 200 Gbps. With /24s over 5 s and /16s over 15 s, or the reverse, the whole /16 was blackholed. With equal windows it was not, nor at `eb42b7bc`.

## Cause

A narrower rule's floods were discounted only if its query had the same filter, measure and window.

## Fix

A narrower rule with the same measure now always counts. Its floods are added up over as many of its answers as cover the wide window, and discounted besides the hosts, since they may hold only some of a host's traffic. If its own hosts' answers are absent, every prefix that it lists counts.
A narrower rule with the same filter and a longer window lists a flood later, so the wide evidence must last until that window is full.

Asking for a /24 query with the /16's window would have been shorter, but leaves real carpets undropped. That was only reasoned.

## Test

`WideRoutesTest.aCarpetOnOneBlockSparesItsNetworkThoughTheirRulesCountDifferently`, each case beside a real carpet on another /16.

## Cost

A /16 waits for the longer of the two windows. It awaits approval while such a rule's answer lacks a switch that its own has. Each epoch in which a wide key fires reads up to a window's worth of the narrower answers, which was not timed. A rule with another measure is still not discounted.
