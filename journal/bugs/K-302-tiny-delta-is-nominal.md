# K-302. A tiny delta was admitted, but not guaranteed

## How it showed

Found by reasoning, by a model that [reviewed the proof](../runs/proof-reviews.md). It is [contradiction 7](../runs/review-of-the-documents.md#contradictions). No wrong answer has been seen.

## Cause

[The proof](../../docs/accuracy.md#what-is-assumed) takes hashes to be random, but the pairs' secret has 64 bits. One bad secret is already likelier than 10⁻²⁰. A switch's coins for sums come from a seed of 64 bits too.

## Fix

Admission refuses a `delta` under 10⁻¹⁵ with a 422, for sums as well, in a submission or an edit. A longer secret would change the wire, and only move the limit.

## Test

`TinyDeltaTest.aDeltaThatTheSecretCannotSupportIsRefused`, and `anEditCannotLowerASumsDeltaSoFarEither`, which also admits exactly 10⁻¹⁵.

## Cost

A program that asks for less must change. A query that an earlier release admitted keeps its answers, and their nominal delta, until it is edited.
