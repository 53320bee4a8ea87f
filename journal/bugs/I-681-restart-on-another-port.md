# I-681. A router that restarted on another port was `missing` for a timeout too long

**Fixed.**

## How it showed

Found by a model that ran a survey of random routers. Two with timeouts of 60 s were `missing` for 50 s after they were back.

## Cause

A stream's first traffic spoilt every open epoch, though the stream had sent options without a gap since its meter began.

## Fix

It spoils them only up to the latest of three times: when the stream was first heard, the start of its first flows, and when any other stream was last heard.

## Test

`HeldFlowsTest.aRouterThatRestartsOnAnotherPortCountsFromTheStartOfItsFirstFlow`.

## Cost

None. A router whose timeouts add up to over 85 s gains only if it has `cuts_idle_flows` ([I-301](I-301-two-timeouts-of-a-minute.md)).
