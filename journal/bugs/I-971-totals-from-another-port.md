# I-971. One meter's totals of losses stood in for another's on the same host

**Fixed.**

## How it showed

Suspected by a model that read the fixes for inputs and had not written them. Two meters stated their totals in one domain, each from its own source port. One lost 90% of a flood and had sent only its template. On real processes, 4 `ok` answers of 4 had 500 packets for 5,000, whether or not the two templates had one number.
A model that tested the clients and connectors found it too, as I-942. Its case is now `missing` in all 12 epochs.

## Cause

`DeclaredLosses` knew a template by its sender and domain, though IPFIX scopes it to the source port too. So one meter's statement counted as the other's, or by the fix of [I-919](I-919-replaced-template-of-totals.md) replaced its template.

## Fix

Templates and totals now belong to their stream. That alone would wait for two hours for the old port of a restarted exporter. So a stream hands its totals to a later one that differs only in its port, once it is superseded or no traffic is awaited from its port.
Two meters that send nothing but totals from their ports, in one domain, are still taken for one that moves between them.

## Test

`DeclaredLossesTest.oneMetersStatementsDoNotStandInForThoseFromAnotherPort`, with the control `aPortThatTheMeterHasLeftIsNotWaitedFor`.

## Cost

None.
