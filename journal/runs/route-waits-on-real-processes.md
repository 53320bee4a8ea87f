# The waits of routes, on real processes

Somebody who had not written [A-1304](../bugs/A-1304-prefix-does-not-outwait-every-part.md)'s fix ran three coordinators, a switch that replayed a made-up trace, seven `mitigate`s and GoBGP, whose table was read every 0.3 s. Windows were 30 s, and epsilon 10%. The load average was 40 to 90 on 32 cores. The same script ran once before the fixes of [A-1305](../bugs/A-1305-more-ways-to-a-wider-route.md), and once with all but the third.

| case | before | after |
| --- | --- | --- |
| 20 hosts at 1.05 thresholds, each listed in the epoch in which its /24's wait ends | **2 /24s announced** | none |
| a spread flood beside them | its route came with the 7th answer, as documented | the same |
| `dst_ip/16..24` with `dst_ip/20..32` | only the host, and the spread flood's /24 | the same |
| a range, with a spread flood on the next /24 | **the host's /24 stood** | only the host |
| `query apply` replaces both queries in mid-flood | no wider route, but **a gap of 25 s** in the spread flood's | no gap |
| it replaces both rules, and lengthens the hosts' `for` | **a gap of 55 s** | no gap |
| `mitigate` restarts | **the host's /24 stood for 24 s** | only the host |
| 20 hosts at 1.01 thresholds, without a window | some /24s were announced | the same |

In the last case the hosts were inside epsilon, so answers rightly left them out in some epochs. The guide now says so. [A-1306](../bugs/A-1306-host-inside-a-listed-prefix.md) was fixed afterwards.

**Changed tests.** `aPrefixWaitsJustUntilAHostsFloodHasFilledItsWindow` and `aPrefixOutwaitsEveryRuleThatCanListAPartOfIt` now expect exactly the prefix and its host in the prefix's request, and not the prefix alone. `aPrefixWaitsAnewIfTheWindowForHostsBeginsAgain` and `aPrefixsAlertReachesMitigateOnlyAfterAHostsCouldHave` also publish the hosts' last answers, for which the prefix now waits.

## A second reading of A-1305's fix

Somebody who had not written it read c9248b926.

**The changed tests were less strict.** Their assertions are as exact as before, but they took "the host's request comes first" as proof of the prefix's wait, and the new hold gives that order whatever the wait. With every prefix's wait cut by one epoch, all 9 cases of the four tests still passed. Each now also lets the prefix's rule read all that is published, and demands that nothing more was sent. With the same defect 8 of the 9 fail. The other, a shortened window, checks where the wait starts and not its length.

**The product change** had one hole. A key still continued a sibling that ceased to be listed just as a host's flood began. A test showed it, and A-1306's fix closes it. The hold, the joint renewal and the follower's wait read as sound. These were read and not run, and none widens a route:

- The hold is for a whole answer, so a range's own hosts can wait up to 10 s for another rule's stuck query.
- With `--await-approval`, every prefix that has narrower rules is renewed as `unsafe_for_routes`. It then still needs approval if `mitigate` restarts without that option.
- `Handover` asks for the waits by adding its rules again, so it would bring back one that was removed in that moment.

## Read as well

- **[G-231](../bugs/G-231-stale-rate-before-first-options.md).** The proof holds: no wait covers every router. It does not show that no wait would help. A minute's wait would cover routers whose first options come within it, so leaving those is a choice, in favour of healthy routers' first answers. The tests of the named epochs pass. `BelievedRate` ignores a second refutation of a statement that is older than the first refutation, so with two samplers it may name too few epochs. That was read, and not run.
- **`cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing`** is stricter than before. It keeps both cases and their assertion, and adds a third, each one's reason, and a control that must count.
