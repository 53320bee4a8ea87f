# A-994. A revision was promised that could not come

**Fixed.** The command line promises none, and `devices --problems` names the missing field.

## How it showed

Found by a model that tried the product as an operator. A query named `tcp_flags`, which a sampled IPFIX router did not export. `query history` said that the router would come in a revision, and `devices --problems` blamed its sampling.

## Cause

An answer does not say why a switch is missing, so the warning guessed. The list of problems gave the first reason that applied, and sampling came first.

## Fix

The warning points to `devices --problems`, which now puts a missing field before sampling.

## Test

`CurrentAnswersTest.aSampledRouterThatLacksAFieldIsSaidToLackItAndNotJustToSample`.

## Cost

None.
