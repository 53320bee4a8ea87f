# I-4608. A template outlived a restart that only the boot time showed

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. An IPFIX exporter restarted with its addresses in the other order, a sequence number that was a million higher, and a later boot in element 160. Its new template was lost, and `ok` answers listed a source as a destination, as at `eb42b7bc`.

## Cause

`FlowSequence.beginsAgain` reads only headers.

## Fix

`StatedBoots` takes the boot of each set's first record, in flows or options, before the set counts. If that is over 2 s from all of the run's, and there has been a gap since the last, the templates and rates from before the latest gap end, and the open epochs are lost. The new run's own stay, though its boot comes after them. Another boot without a gap is a clock that was set. [I-5103](I-5103-cards-end-each-others-templates.md) corrected this for line cards.

A first version judged after each message, when the gap is known exactly. It passed one misread record on, to an epoch that was lost anyway.

## Test

In `RouterSamplersTest`, `aTemplateEndsWhenItsExporterStatesALaterBoot`, and `onlyATemplateFromBeforeAGapEndsWithAnotherBoot` with three healthy cases.

The tester's script failed before the fix. It and its control passed after it, once each, at load averages of 70 to 90.

## Cost

A comparison for each message and set, and a pass over the templates at a gap. A clock's step beside a lost datagram costs the templates until they are sent again. An epoch that is sealed before the new boot is first stated can still be misread: until then the bytes are those of a router that lost a datagram.
