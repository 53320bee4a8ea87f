# Installing 0.2.0, and upgrading to it

Somebody who wrote none of it followed the README, the docs and the changelog, at `0df5acb8` with the new version number, and at `f4f276c4`.
Each "machine" was a pair of mount and network namespaces. Small scripts stood in for `ssh` and `systemctl`, so systemd never ran the units. The traffic was one generated sFlow agent.

## What failed

**An archive that was unpacked over the old one ran the old switch.** Until now every build's jars had the same names, and replaced each other. With a new number both sets stayed, and the switch's
class path began with `highwater-agent-0.1.0.jar`, while `--version` said 0.2.0. The launch script now refuses such a folder, and the steps delete it first.

A checkout had the same trap: `deploy/debian/build` takes the first archive that it finds, which would be the old one. Maven now removes the jars, archives and packages of other versions.

The changelog did not say that the API lists a webhook's path as `REDACTED`, or that the old release's `recover` lacks the runbook's `--dir`. It now does.

## What held

- The five commands made a cluster of two packages and one archive. It listed the two planted destinations, with their true rates inside the bounds.
- From a clone of a `file://` URL, the tutorial, `./highwater demo` and `deploy/debian/build` worked.
- A cluster of `2fe60105` had 23 queries, a list with limits, two firing alerts with incidents, a valid and a revoked token, and a revoked certificate. All were there after steps 2 to 7. It had no `mitigate` or Prometheus, so steps 1 and 8 were not tried.
- 35 stored answers were the same bytes on each of three coordinators. A stream resumed from an old event's id, and an old idempotency key gave its old 201.
- The firing alerts were neither resolved nor sent again. A `degraded` alert came and went, as step 5 says.
- 36 requests from the old API's docs got the same statuses and error codes from both releases, and kept their fields.
- Going back, by a forced start on the copies, gave answers again.
- `EarlierReleasesIT` (11 cases, formats 1 to 4), `UpgradeIT` and `UpgradedReplicaTest` passed.

## Changed tests, read again

| change | verdict |
| --- | --- |
| `SeriesTest.emptyTheSecondDisk`, `63ab091a` | As strict. The old deletion raced with the coordinator's own. The move takes away the same files, and no assertion changed. |
| `Program.freePort`, `f74782e8` | As strict. The old one could give two programs one port. No assertion changed. |
| `FloodTrial`, `585e772f` | Stricter than its parent, but looser than `2fe60105`, which never asked again. One stall of 100 ms, even at the sender's start, allows retries for the rest of the trial. Only the submission before the measurement is retried. Left as it is. |
| `ScenariosIT` on eight cores, `091a7f3a` | **Not as strict.** Its limits, loads and seeds are the same, and it has no faults. But it would now pass with a product that needs 60% more processor time, and nothing shows that five cores were wrong. Left as it is, since this check had only four cores to try it on. |
