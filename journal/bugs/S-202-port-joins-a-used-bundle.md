# S-202. A port that joined a bundle which had carried a packet was left out

**Fixed.** Traffic that resumes at an unlisted port is doubted like traffic that begins there.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Answers were `ok` without that port's traffic.

## Cause

An unlisted port was cleared for good once the listed ones had been seen after its first packet.

## Fix

`EdgePorts` goes by a port's latest spell of traffic, which an idle epoch ends. A record of an earlier spell that comes late clears nothing.

## Test

`EdgeListTest.aPortThatJoinsABundleIsMissedThoughThatOnceCarriedAPacket`, with `aCorePortMayComeAndGo` as its control. A case like the first passes on real processes.

## Cost

A router with sparse traffic between core ports and a listed port that is silent for half a minute needs `core_interfaces`.

The stricter rule of [I-604](I-604-port-joins-a-busy-bundle.md) has since replaced this one.
