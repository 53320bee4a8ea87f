# A-1303. With a window on the rule for hosts, a flood on one host dropped its prefix

## How it showed

It was suspected after [A-1301](A-1301-range-with-a-window-drops-a-prefix.md), and shown by unit tests with made-up answers. With `dst_ip` and `dst_ip/24`, the prefix's alert did not wait for the host's if the hosts' query had a window, whatever the prefix's was. `mitigate` then kept the prefix's route, even after the host had fired.

## Causes

A steady flood may pass the host's threshold only once it has filled the host's window. The prefix has other traffic, and passes sooner.

| cause | fix |
| --- | --- |
| The prefix's rule waited one epoch longer than the host's. | It waits the host's window longer. |
| `mitigate` let a host's alert explain a prefix's only if it began within an epoch. | Alerts carry `window_seconds`, and it allows that long. |
| `mitigate` forgot a resolved alert, and a host's may end during the longer wait. | It remembers one for five minutes, the longest window. |

Without windows the waits are as before.

## What it costs

Beside hosts `OVER 1m`, a spread flood's route comes with its 13th answer, and no longer its second. Each further length with a window adds that window.
Only the quickest rule for hosts was waited for, until [A-1304](A-1304-prefix-does-not-outwait-every-part.md).

| option, weighed by reasoning | verdict |
| --- | --- |
| Wait for the prefix's own window | The host's window decides when the host is listed. |
| Change only `mitigate` | The prefix is dropped until the host fires, for up to a window. |
| Lengthen the hosts' hold-down to cover the wait | It keeps hosts dropped for longer than their owner asked. |

## Test

`AlertDeliveryTest.aPrefixWaitsJustUntilAHostsFloodHasFilledItsWindow`, and `RouteLeasesTest.aHostThatPassesItsThresholdWithinItsWindowHoldsThePrefixBack` and `aHostsAlertThatEndedWhileThePrefixWaitedHoldsItBack`.
