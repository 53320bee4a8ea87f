# C-4205. A flood that has ended hides a later attack on its prefix from the incidents

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

Hosts and /24s had rules at 10 Gbps, and the hosts' had a hold-down of 15 minutes. A host got 12 Gbps for 10 s. 75 s later the rest of its /24 got 19.2 Gbps for 40 s. The /24's alert fired, but that attack had no incident, follow-ups or report. It showed in 2 runs of 2, and not without the earlier flood.

## Cause

`Sighting.allIn` lets an unlisted key explain (1 + ε) thresholds for its whole hold-down, which was meant for a flood's last, partial epoch. `AttackGrouping.attachIfExplained` takes the /24 as explained, finds no attack to attach it to, and drops it. By reading, each further host in its hold-down hides another threshold's worth.

## Fix

The answers decide, and not the hold-down. An unlisted key explains a wider one only if that has been listed without a pause since the key last was, and for at most a minute beyond its window (`RecentListings`). One epoch alone, as proposed, would make a second incident of a tail that `IncidentTrackerTest` has.

A carpet that follows a host's flood with no pause, and has under about two thresholds, gives the same answers as a tail. It gets its incident after that minute.

## Test

`RecordedAttacksTest.aCarpetIsRecordedDuringAHostsHoldDown` and `aCarpetIsRecordedThoughItsOwnAlertStillHoldsFromAHostsFlood`. `aFloodsTailIsNoSecondIncidentUnderANewLeader` is the healthy case. The tester's script and its control pass on real processes.

## Cost

The leader remembers the keys with alerts of 80 epochs. A new one reads earlier answers only to judge a tail.
