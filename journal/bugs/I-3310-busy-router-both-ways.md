# I-3310. A busy router that metered both ways dropped out

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. With 600 ports and 9,000 flows a second, it was `missing` after two minutes.

## Cause

`IngressMonitors` kept every span from egress for 256 s, and gave up at a million.

## Fix

A span whose two ends ingress has matched speaks against no epoch. It is not kept, and others are dropped once a second as their matches come.

## Test

`IngressMonitorsTest`.

## Cost

None was measured.
