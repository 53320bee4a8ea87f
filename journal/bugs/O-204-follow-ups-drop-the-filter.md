# O-204. An incident's report named a bystander as the attack's main source

**Fixed.** Follow-ups keep the rule's filter on the target's own field.

## How it showed

Found by a model that tested the operator's tools and had not written them. The rule was on /24s, with `WHERE dst_ip IN (203.0.113.0/25)`. The follow-ups asked about the whole /24, and gave a source with 40 Gbps for an attack of 12.

## Cause

`Target.narrow` replaced the field's values with the target.

## Fix

It intersects them. A prefix list cannot stand beside a prefix, so there the list stays, and all addresses outside the target are ruled out.

The console's own follow-ups had the same fault, and have the same fix. An edit of the filter starts another round.

## Test

`TargetTest`, `IncidentTrackerTest.anEditOfTheFilterStartsAnotherRound` and `ConsoleColleaguesIT.followUpsKeepAFilterOnTheKeysOwnField`. The first case was not kept, and was not run again.

## Cost

None.
