# A-1201. A threshold that admission chose could drive routes

## How it showed

An edit with `"threshold": null` was accepted under a blackhole rule, and so was such a rule on `SELECT dst_ip BY SUM(bytes)`. Admission chooses at most 0.5% of the traffic, so the busiest ordinary hosts would have been dropped.

A second hole showed while writing the refusal's advice. An edit comes into force up to 10 s after its reply. A rule that was added at once read three more answers to the version before, which could be a share or a chosen threshold.

## Cause

A choice is saved as if it had been asked for, and the check of route rules saw only the newest version.

## Fix

Each version's receipt says what admission chose, and an edit keeps that until it states the field. A chosen threshold is refused for routes, and so is a chosen epsilon above 25%. A new route rule begins after the last unsafe version's last epoch.

| option | verdict |
| --- | --- |
| Refuse only the edit | It needs no saved field, but the same rule could be added to a new query. |
| Refuse every chosen epsilon | A query without `WITHIN` is ordinary. At 25%, a listed key has at least three quarters of the stated rate. |
| Refuse the rule until the edit is in force | A script that edits and then adds would fail by its timing. |

A rule for a webhook or Alertmanager may use a chosen threshold: it drops nothing. A total cannot drive routes, since its key has no address.

## Test

`RouteRulesTest.anEditCannotLeaveTheThresholdOfRoutesToAdmission`, and the two after it.
