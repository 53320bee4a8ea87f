# PF-814. A port that joined a bundle was left out unless its flood went to the core

**Open.** Over sFlow, a port that joins a busy bundle which samples too is left out, if its samples name no output, several, or a listed port by which nothing enters.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A flood that was discarded, or left by another edge port, was absent from 6 `ok` answers of 6.

## Cause

The fix of [I-604](I-604-port-joins-a-busy-bundle.md) took those samples to be from egress.

## Fix

They are now in the bound, and many cost their epoch, unless their output is unknown, several ports, or may be the sampler's bundle.
Those three are what a sound sampler on egress sends. They cost their epoch once their unicast packets are over twice all that their input has sampled itself.

## What remains

Fewer are the very samples of a sound port that sends the bundle's traffic on, samples it as it leaves, and has stopped receiving. That traffic must count once, and this in addition.

## Test

`EdgeListTest.norAreTheyWhateverTheirOutput`, with the control `aPortMaySampleAllThatLeavesItWithoutNamingItself`. `norIfTheBundleIsAsBusy` is marked.

## Cost

A sample that a port takes on egress and then discards widens the bound.
