# I-4602. A template outlived a restart whose numbers leapt far ahead

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. An IPFIX exporter restarted with its addresses in the other order and a sequence number that was 1,000,000,000 higher. Its new template was lost, and `ok` answers listed a source as a destination.

## Cause

[X-4006's fix](X-4006-a-template-outlived-a-restart.md) knew only numbers that fall.

## Fix

A step of over 2^24, either way, is a restart. A random first number is that far in 127 of 128 cases. [I-4608](I-4608-a-later-boot-kept-its-templates.md) has the shorter steps.

## Test

`RouterSamplersTest.aTemplateEndsWhenNumbersLeapFarAhead`.

## Cost

After a real loss of 16 million records, the router is `missing` until it repeats its templates.
