# I-919. A replaced template of totals was still awaited

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A router that renumbered it before its first record was `missing`.

## Cause

The fix of [I-912](I-912-another-cards-totals.md) forgot no template.

## Fix

A domain's present templates of totals replace those that it never used.

## Test

`DeclaredLossesTest.aTemplateThatIsReplacedUnusedIsNotAwaited`.

## Cost

One that is withdrawn unused, with no other in its place, is still awaited for two hours.
