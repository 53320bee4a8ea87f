# I-4606. Routers went `missing` with no upgrade step

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. These contributed at `eb42b7bc`, and were `missing` under [the new rules](../scopes-of-rates.md): an unsampled router that announces an empty table of samplers; a router with the rate in only some templates' records; and a domain that relied on the options of another, which has templates of flows or names itself as the scope.

## Cause

The rules intend that, and the changelog's table lacked the rows.

## Fix

The changelog has them. The code is unchanged, so these routers are `missing` until the step is taken.

## Test

`StatedFactsTest` has the first two with the fact, and `RouterSamplersTest` the refusal to lend.

## Cost

A router that cannot send options in each domain has no step to take.
