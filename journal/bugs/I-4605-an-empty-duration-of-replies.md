# I-4605. Replies with empty times and an empty duration removed their router

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A biflow's reverse start, end and duration were all 0. The router was `missing` from every epoch, and had been right at `eb42b7bc`.

## Cause

[I-3305's fix](I-3305-replies-lost-their-times.md) took times of 0 for empty, but a duration of 0 for the replies' own.

## Fix

A duration of 0 beside empty times is empty too.

## Test

`UncountedTrafficTest.repliesWhoseTimesAndDurationAreLeftEmptyHaveTheirRequests`.

## Cost

None.
