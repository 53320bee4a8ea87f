# I-301. A flow that is held for two long timeouts is left out

**Open.** If an exporter's timeouts add up to over 85 s, and it holds a flood for both before it has done so with any other flow, `ok` answers lack that flood.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With 60 s and 60 s, a flood of 58 s waited out the idle timeout, and six answers lacked it.

## Cause

No epoch can wait over 85 s, and when that time was up it passed as whole.

## Fix

Any flow that waits out the idle timeout, and is then older than either explains, keeps such a router `missing` for ten minutes, with the timeout to lower. At 60 s and 60 s that is any flow of over 14 s.

Until then its exports are those of a router that cuts every flow at the active timeout, as Junos does with the same values, and that one must contribute.

## Test

`HeldFlowsTest.anExporterThatShowsThatItsTimeoutsAddUpToTooMuchIsMissing`. `soIsOneThatHasNotShownItYet` is marked, and the first case, which has no such earlier flow, still shows.

## Cost

None.
