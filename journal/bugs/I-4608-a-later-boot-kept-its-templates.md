# I-4608. A template outlives a restart that only the boot time shows

**Open.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. An IPFIX exporter restarted with its addresses in the other order, a sequence number that was a million higher, and a later boot in element 160. Its new template was lost, and `ok` answers listed a source as a destination, as at `eb42b7bc`.

## Cause

`FlowSequence.beginsAgain` reads only headers.

## Fix

Not tried. The boot may come after the new run's templates, so only the templates from before the last gap should end. `Templates` does not know their age.

## Test

`RouterSamplersTest.aTemplateEndsWhenItsExporterStatesALaterBoot`, marked as expected to fail.
