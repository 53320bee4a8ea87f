# I-301. A flow that is held for two long timeouts is left out

**Open.** An exporter whose timeouts add up to over 85 s can still hold a flood unseen, if one of its records looked cut while idle, and no flow of over 14 s has waited out its idle timeout since.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With 60 s and 60 s, a flood of 58 s waited out the idle timeout, and six answers lacked it.

## Cause

No epoch can wait over 85 s, and when that time was up it passed as whole.

## Fix

Any flow that waits out the idle timeout, and is then older than either explains, keeps such a router `missing` for ten minutes, with the timeout to lower. At 60 s and 60 s that is any flow of over 14 s.

Its timeouts show the risk before that. So it is now `missing` whenever they add up to over 85 s, also if only its records' ages show the idle one. It prints `cuts_idle_flows: true`, as `source check` does.

Junos has 60 s and 60 s by default, cuts every flow at the first, and must contribute with no setting. So a flow that was exported at the active timeout, after idling for over half of that time, also ends the doubt. Packets at even intervals cannot give such a record at the other kind of exporter.
Of 600 random routers in virtual time, a sixth of them with these timeouts, none lost an epoch to the new rule.

## What remains

A burst whose successor comes just after the active timeout gives the same record, at the same time, at both kinds. If no other flow tells them apart, their exports are equal until the flood's record comes, which is after the last revision. Only demanding the line of every such Junos would close that, so leaving it open is a choice between two promises.

## Test

`HeldFlowsTest.anExporterThatShowsThatItsTimeoutsAddUpToTooMuchIsMissing`, `soIsOneThatHasNotShownItYet` and `anIdleTimeoutThatOnlyTheRecordsShowIsAddedToo`. `aLatePacketIsNotTakenForAnActiveTimeoutThatCutsIdleFlows` is marked.
On real processes the first case is now `missing`, and its control is right with the line.

## Cost

Without the line, such a router is `missing` until its first flow of 1 to 30 s is exported.
