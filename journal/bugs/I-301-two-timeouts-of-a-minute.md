# I-301. A flow that is held for two long timeouts is left out

**Fixed.** Such a router is `missing` until it has the line that it prints, or its records have ruled that out.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With 60 s and 60 s, a flood of 58 s waited out the idle timeout, and six answers lacked it.

## Cause

No epoch can wait over 85 s, and when that time was up it passed as whole.

## Fix

Any flow that waits out the idle timeout, and is then older than either explains, keeps such a router `missing` for ten minutes, with the timeout to lower. At 60 s and 60 s that is any flow of over 14 s.

Its timeouts show the risk before that. So it is now `missing` whenever they add up to over 85 s, also if only its records' ages show the idle one. It prints `cuts_idle_flows: true`, as `source check` does.

Junos has 60 s and 60 s by default, cuts every flow at the first, and must contribute with no setting. So a flow that was exported at the active timeout, after idling for over half of that time, also ends the doubt. Packets at even intervals cannot give such a record at the other kind of exporter.
Of 600 random routers in virtual time, a sixth of them with these timeouts, none lost an epoch to the new rule.

That was not sound. A burst whose successor comes just after the active timeout gives the same record at both kinds, and so does a shorter idle timeout that nothing states.
Demanding the line of every such router would have closed both, and kept a Junos with its defaults out for good.

`IdleCuts` rules both out instead. The successor must itself be exported within the sum of the timeouts. So a record counts only once that time has passed with no other record of its flow, and no lost export.
Unless it gives the active timeout as its reason, a record of the same template and protocol must also have idled for 2 s longer. TCP that may have ended by itself shows nothing.

## Test

In `HeldFlowsTest`, `anExporterThatShowsThatItsTimeoutsAddUpToTooMuchIsMissing`, `anExporterWhoseTimeoutsAddUpToTooMuchIsMissingBeforeItHasShownIt` and `anIdleTimeoutThatOnlyTheRecordsShowIsAddedToo`.
`aLatePacketIsNotTakenForAnActiveTimeoutThatCutsIdleFlows`, `itShowsNothingIfAPacketMayHaveEndedIt` and `withoutAReasonAnotherFlowMustHaveIdledForLonger` fail without `IdleCuts`.
On real processes the first case is now `missing`, and its control is right with the line.

## Cost

Without the line, such a router is `missing` from the epochs that close up to 33 s after its first flow of 2 to 30 s is exported. That is once after each start of its switch, or of an exporter that changes its source port ([I-683](I-683-two-long-timeouts-start-late.md)).
