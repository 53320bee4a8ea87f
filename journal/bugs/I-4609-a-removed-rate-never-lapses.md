# I-4609. A port's rate that was removed keeps its router `missing`

**Open.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A port had its own rate until the operator removed it, and then its domain's, which came every 5 s. The router was `missing` from every later epoch, as at `eb42b7bc`.

## Cause

A sure statement overrides wider ones even once it has lapsed, and is never confirmed again.

## Fix

Not tried. Letting it lapse would scale wrongly if the port's options had only become rarer. By the code, a restart of the switch or the exporter ends it.

## Test

`RouterSamplersTest.aPortWhoseOwnRateIsRemovedComesToHaveItsDomains`, marked as expected to fail.
