# A-5401. After a dry run, an ended carpet's /24 was dropped

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A carpet lasted 15 s under `--dry-run`, and one host's flood went on. After a restart with `--announce` the peer first got the /24, 110 s after the carpet's end.

## Cause

A dry run's report was taken for a route that stood, which keeps an old proof.

## Fix

Only a route that was announced and reached a peer keeps one. A dry run therefore shows such a prefix as awaiting approval a minute after its last proof. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aDryRunKeepsNoProofForACarpetThatHasEnded` failed before the fix.
