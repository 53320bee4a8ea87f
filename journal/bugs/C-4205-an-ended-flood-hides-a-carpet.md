# C-4205. A flood that has ended hides a later attack on its prefix from the incidents

**Open.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

Hosts and /24s had rules at 10 Gbps, and the hosts' had a hold-down of 15 minutes. A host got 12 Gbps for 10 s. 75 s later the rest of its /24 got 19.2 Gbps for 40 s. The /24's alert fired, but that attack had no incident, follow-ups or report. It showed in 2 runs of 2, and not without the earlier flood.

## Cause

`Sighting.allIn` lets an unlisted key explain (1 + ε) thresholds for its whole hold-down, which was meant for a flood's last, partial epoch. `AttackGrouping.attachIfExplained` takes the /24 as explained, finds no attack to attach it to, and drops it. By reading, each further host in its hold-down hides another threshold's worth.

## Fix

None has been tried. The tester proposed to allow that only in the epoch after the key was last listed, or for the wider query's window.

## Test

`RecordedAttacksTest.aCarpetIsRecordedDuringAHostsHoldDown` is marked as expected to fail. The same case passes without its trigger.
