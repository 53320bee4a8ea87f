# K-3020. A switch attached its XDP program before it checked its state directory

**Fixed.**

## How it showed

Found by a model that tested XDP. With a directory that it could not write, the switch attached, exited, and attached again at each restart, which may reset a card.

## Cause

The directory was probed when the switch was added to its host, after its source was open.

## Fix

It is probed for every switch before any source is opened.

## Test

`ConfiguredSwitchesTest`.

## Cost

One more small write for each switch at a start.
