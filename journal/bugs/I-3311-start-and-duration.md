# I-3311. A start with a duration was not read

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Records with elements 152 and 161 had "no usable end time".

## Cause

Only an end could date a flow.

## Fix

See [I-3305](I-3305-replies-lost-their-times.md): any two of a start, an end and a duration do.

## Test

`IanaRegistryTest.anyTwoOfAStartAnEndAndADurationPlaceAFlow`.

## Cost

None.
