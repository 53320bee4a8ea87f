# Testing the fixes for empty rates, boots and carpets

A model that had not written the fixes tested `985507ba5` for about 30 minutes, as separate processes, with scripted routers and a GoBGP peer.

## Finds

| find | kind | now |
| --- | --- | --- |
| [I-5102](../bugs/I-5102-an-empty-rate-under-other-scopes.md): a rate of 0 under other scopes | remainder | fixed |
| [A-5101](../bugs/A-5101-a-host-keeps-an-unsent-route.md): a host keeps an ended carpet's unsent route | remainder | fixed |
| [I-5103](../bugs/I-5103-cards-end-each-others-templates.md): cards end each other's templates | regression | fixed |
| [A-5104](../bugs/A-5104-a-range-to-blocks-dropped-no-carpet.md): a range to /24 drops no carpet | regression | fixed |
| [A-5105](../bugs/A-5105-sampling-error-hid-a-dense-carpet.md): a dense carpet on samples | regression | fixed |
| [I-5106](../bugs/I-5106-an-empty-rate-without-traffic.md) and [I-5107](../bugs/I-5107-a-clocks-step-beside-a-loss.md): healthy routers are `missing` | regression, seen once | open |

The first five showed at least twice, and passed their controls.

## What held

Most are one run each.

- `part_upper` was true in plain, windowed and sampled answers, on even carpets.
- Routes were right through an outage of BGP with two leaders killed.
- So were answers with seven crashing duplicates and a coordinator's restart.
- A backup and history of `eb42b7bc` were restored with equal points.
- A lower limit and a tiny delta were refused.

It also read the tests that the fixes had changed, without running them, and found none eased. The model's fixed error of 5% hid A-5105, and the real fallback to a packet socket has no test.

## Not run

Mixed versions, where by the code a range's standing routes can lapse before `upgrade finalize`; `part_upper` in extended revisions, which omit it; the refusal of O-4301; K-3012 on a `nohz_full` kernel; a hung BGP peer, which may count as sent; and over 32 duplicates.

## After the fixes

The model that made the fixes reran the five cases and their controls, once each, at load averages of 70 to 130 on 32 cores. All passed: I-5102's routers are `missing`, I-5103's is counted in every epoch, both carpets are wholly dropped, and the ended one gets no route. Nobody else has tested these fixes.
