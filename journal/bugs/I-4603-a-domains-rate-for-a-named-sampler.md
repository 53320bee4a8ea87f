# I-4603. A domain's rate stood in for a sampler whose table was announced

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave the domain 1 in 1,000. Records named a sampler of 1 in 100, of whose table only the template had come. Every `ok` answer was ten times too high.

## Cause

A statement that names no sampler surely covered a record that names one.

## Fix

Once a stream announces a table of samplers, such a statement only perhaps covers a record with a sampler other than 0.

## Test

`RouterSamplersTest.aDomainsRateDoesNotStandInForASamplerWhoseTableIsAnnounced`.

## Cost

The epochs that are open before the table comes are lost. With `all_monitors_sample`, or a `sampling_rate` that agrees, the domain's rate still stands in.
