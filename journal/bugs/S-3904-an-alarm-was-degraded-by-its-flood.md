# S-3904. An alarm on sampled input was degraded by the flood that it looked for

## How it showed

Found by a model that tested switches and admission and had not written them, at `eb42b7bc`. A router sampled 1 in 4,096. An alarm for 4 Gbps within 25% on a quiet customer was admitted with an envelope of 8 Gbps. In a flood of 6 Gbps, all 28 answers were `degraded`.

## Cause

`SampledInputs` predicted the accuracy for twice today's traffic, where it entered today. With so little, the bound sets the whole router aside, which looks accurate. It cannot do that once a key is near the threshold.
The same mistake let in any sum beside a coarse router that happened to be quiet, and `EnvelopeGrowth` raised envelopes without asking about samples at all.

## Fix

The prediction is for the envelope. Its total enters at the coarsest routers that the filter allows, each up to the busiest switch's limit. That is the worst case: every class that the bound can set aside is the strata from one rate up, and this filling makes all those classes as large as they can be at once.
An absolute threshold is priced with at least one key above it, even if the envelope ends lower, since an alarm that can never fire accurately is of no use. The traffic has as many jumbo packets as the filter's rows show, or twice the routers' recent ones if that is more.
An envelope grows only as far as samples serve it. No bound has changed.

One case is as before. A sum whose traffic is seen only at unsampled switches is [admitted without the routers](../sampled-input.md#traffic-that-a-sampled-switch-never-sees), and its envelope says `covers_sampled_input: false`.

## Test

These fail without the fix: `SampledWindowsTest.anAlarmThatIsAdmittedBeforeAFloodIsAccurateEnoughInOneInsideItsEnvelope` and `anEnvelopeGrowsOnlyAsFarAsSamplesServe` in `admission`, `SampledEnvelopeTest.anAlarmOnAQuietCustomerIsRefusedOrOkInItsFlood`, and `SampledMixturesTest`.
That last one admits random queries on random fleets and mixtures, adds floods, and holds every answer to exact counts. It runs 12 seeds. On 120 it admitted 2,798 of 7,200 queries, every envelope covered its traffic, and all 22,122 promised answers were `ok` and right.
The tester's script passes, and so does its control: all four alarms are refused in both.

`AdmissionPolicyTest.whatSamplesCannotGiveIsOfferedWithoutTheirSwitch` asserted the bug: it wanted 6 GB within 20% admitted beside a quiet router at 1 in 4,096. It now wants that refused, and 15 GB admitted.

## Cost

Quiet customers' alarms get the thresholds in the table of [what samples can answer](../../docs/reference/sflow.md#what-samples-can-answer), and no lower. One quiet, coarse router can refuse a sum of the whole fleet, with an offer that leaves it out.
