# Testing the console, confirmed routes and sign-on

A model that had not written the code tried the fixes for G-301 to G-313, G-104 and sign-on, from `816c05f1` to `6a2c43a5`.
Each run had a lab cluster with four switches, Chromium, and where needed `mitigate` and GoBGP, on four cores. The machine's load was 7 to 95, so the times are only rough.

## What was found

| fault | how |
| --- | --- |
| [G-104](../bugs/G-104-small-flood-hides-a-carpet.md) remained for an attack that began with a distinct count, and on two paths through windows | unit tests |
| The API took a rule on a follow-up ([G-312](../bugs/G-312-rule-form-offers-follow-ups.md)) | a unit test |
| [G-321](../bugs/G-321-peak-floor-is-the-estimate.md): "≥" stood before an estimate | a screenshot |
| [G-322](../bugs/G-322-withdrawal-overlooks-an-unconfirmed-route.md): a withdrawal overlooked an unconfirmed route | reading |
| [G-323](../bugs/G-323-sign-on-fails-with-userinfo.md): UserInfo could stop a sign-on that did not need it | reading |
| [G-324](../bugs/G-324-mitigated-beyond-the-limit-on-routes.md): "mitigated" beyond the limit on routes | reading |
| New CSV columns stood in the middle, in the console, `alert list` and `alert destination list`. An ended incident's `mitigated` had changed its meaning | a comparison with `2fe60105` |

All are fixed. On real processes, a rule on distinct sources and one on a /20's bytes fired in the same epoch, and each got its own peak and follow-ups. That was one flood, so it also shows the fix's price: two incidents.
With room for three routes, eight alerts gave "partly mitigated".

## What held

The system tests of the console's faults and pages, of incidents, and of edited, filtered and killed mitigations passed before any change: 19 tests. So did the nine of `ConsoleRoutesIT` and `ConsoleClaimsIT`, after the first fixes.

| step, once each, with a route announced | its state |
| --- | --- |
| `mitigate` is paused | `unconfirmed` after 12.5 s |
| The leader is killed meanwhile | `unconfirmed` in all of 30 readings |
| `mitigate` goes on | `announced` after 0.1 s |
| `gobgpd` is paused, and goes on | `unconfirmed` after 3.2 s, and `announced` 2.3 s after it went on |
| A withdrawal without a body, as an earlier client sends | `withdrawn` after 0.2 s, and gone from GoBGP |

## Each test fails without its fix

The heart of each fix was taken out by a small edit, and each of these tests then failed at the step that is about it.

| taken out | what failed |
| --- | --- |
| G-301: the dialog keeps its question | `ConsoleRoutesIT` |
| G-301: the console sends the version | a new step of `ConsoleRoutesIT`. By reading, no earlier step would have noticed |
| G-301: the log refuses an opposite decision | a new test in `AlertDeliveryTest` |
| G-302 | `ConsoleRoutesIT`, `RouteWatchTest` |
| G-303 | `ConsoleRoutesIT`, `IncidentsTest` |
| G-304 | `ConsoleRoutesIT`, `MissingSwitchesTest` |
| G-305 to G-308 | their four tests in `ConsoleClaimsIT`, and `UnknownLabelsTest` |
| Sign-on by issuer and subject | `ProviderTest`, `SignOnRushTest` |

## What was not tried

A real top 10 had overlapping ranks, but none that an unlisted key could reach, so that case of G-305 was seen only with a scripted answer. G-307 was seen with `udp`: a step for `tcp` failed, since no such key passed its threshold.
Flowspec with 20 routes, floods that ramp, a real provider of sign-ons, and the tests of G-309 to G-313 without their fixes were not tried.
