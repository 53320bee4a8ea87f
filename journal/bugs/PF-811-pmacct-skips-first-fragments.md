# PF-811. A flood of fragments made pmacct skip more than its bound allowed

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With a real pmacct and 2,500 datagrams a second in two fragments each, 6 answers of 6 lacked the victim.

## Cause

Once its table of fragments is full, pmacct skips first fragments too. The switch counted only later ones at its card.

## Fix

`MiscountedFrames` puts first fragments in the bound as well.

## Test

`MiscountedFramesIT`.

## Cost

A watched pmacct's bound has one more packet for each fragmented datagram.
