# I-102. A flow that was held for both timeouts was left out

**Fixed.** An epoch waits for their sum.

## How it showed

Found by a model that tested the inputs and had not written them. A flood behind a real pmacct was unlisted in its first two epochs.

## Cause

pmacct checks its active timeout only when a packet comes, and the switch waited for the larger timeout.

## Fix

`FlowTimeouts.bothTimeoutsMs` adds them. Raising the delay itself was rejected, as it leaves a quiet router 4 s to be heard in. A sum over 85 s still cannot be waited for.

## Test

`HeldFlowsTest`. The real probe is now right in all six epochs, as is the control. In two runs on overloaded cores one or two epochs of both were up to 3% off. The sender is then uneven within a flow, which is the likely cause.

## Cost

With 10 s, the wait is 22 s and not 17, or 27 s if the inactive timeout is not stated, unless `export_delay_ms` fixes it.
