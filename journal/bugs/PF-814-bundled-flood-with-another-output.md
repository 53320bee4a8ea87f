# PF-814. A port that joined a bundle was left out unless its flood went to the core

**Fixed.** A sample that neither its input nor its output took is in the bound, unless `samples_packets_once` is stated ([the decision](../sflow-directions-and-edges.md)). The tests are `EdgeListTest.aNewMembersSamplesAreInTheBoundWhateverTheirOutput` and `aBurstAtAPortThatHasJoinedABusyBundleCostsItsEpoch`. The sections below describe the earlier, partial fixes.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A flood that was discarded, or left by another edge port, was absent from 6 `ok` answers of 6.

## Cause

The fix of [I-604](I-604-port-joins-a-busy-bundle.md) took those samples to be from egress.

## Fix

They are now in the bound, and many cost their epoch, unless their output is unknown, several ports, or may be the sampler's bundle.
Those three are what a sound sampler on egress sends. They cost their epoch once their unicast packets are over twice all that their input has sampled itself.

With counters, the port is out of balance anyway. Without them, such samples now also cost their epoch if the port gave none until its own steady ingress stopped (`JoinedPorts`). On real processes that case had been wrong in 4 epochs of 4.

## What remains

A port that was quiet, or gave such samples before, sends the very samples of a sound one that sends the bundle's traffic on, samples it as it leaves, and receives nothing. That traffic must count once, and this in addition. Only counters tell them apart.

## Test

In `EdgeListTest`, `norAreTheyWhateverTheirOutput`, `norIfTheBundleIsAsBusy` and `countersShowThatItHasJoinedInstead`, with the control `aPortMaySampleAllThatLeavesItWithoutNamingItself`.
`thatIsNoticedWithoutThemToo` is marked. It plays the same datagrams as the last case of `aPortThatSendsTheBundlesTrafficOnMayStopReceiving`.

## Cost

A sample that a port takes on egress and then discards widens the bound. An agent that sends no counters, against the guide, is `missing` if a port's steady ingress stops before its first such sample from egress, until that port receives again.
