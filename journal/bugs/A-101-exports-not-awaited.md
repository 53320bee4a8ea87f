# A-101. With no fault, a bystander was blackholed

**Fixed.** A key fires only if it has its share of the whole network.

## How it showed

Found by a model that tested the clients and had not written them. A router stated its sampling rate once a minute, so its revisions came up to 55 s late. A new rule blackholed a customer with 5% of the traffic as "over 30%".

## Cause

The rule took an epoch as final after 40 s, and took the share of its contributors for a share of all switches.

## Fix

No wait decides a share any more. A key must pass with the traffic of the absent switches added, whether or not its answer is final. A longer wait was rejected, since it would not have helped [A-102](A-102-restart-blackholes-a-bystander.md). See [Shares of the whole network](../shares-of-the-whole-network.md).

## Test

`WholeNetworkTest.aNewQueryRaisesNoBystanderWhileARoutersFirstExportsAreDue` and `AlertSimulationTest`. The case was run again on real processes, and passed. It now has to look 10 s later, since a listener waits that much longer for exports.

## Cost

In a query's first 100 s, a share raises nothing until every connected switch has contributed once.
