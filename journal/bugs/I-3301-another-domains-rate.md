# I-3301. One domain's sampling rate was applied to another

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. IPv4 was sampled at 1 in 1,000, and IPv6 at 1 in 100 in a domain whose options came every ten minutes. IPv6 was ten times too high.

## Cause

A domain lent its rate if its options had an exporter's address anywhere, or NetFlow's scope of the system, even while it carried traffic of its own.

## Fix

[The rules of scopes](../scopes-of-rates.md): only a domain without traffic lends.

## Test

`RouterSamplersTest.aDomainWithTrafficLendsItsRateToNoOther`. It replaces the expectation of `aLineCardMaySpeakForTheWholeSystem`, which was this bug.

## Cost

A line card that sends no options of its own is `missing`.
