# K-302. A tiny delta is admitted, but not guaranteed

**Open.** A `delta` under about 10⁻¹⁵ is admitted and stated in answers, though it cannot be guaranteed.

## How it showed

Found by reasoning, by a model that [reviewed the proof](../runs/proof-reviews.md). It is [contradiction 7](../runs/review-of-the-documents.md#contradictions). No wrong answer has been seen.

## Cause

[The proof](../../docs/accuracy.md#what-is-assumed) takes hashes to be random, but the pairs' secret has 64 bits. One bad secret is already likelier than 10⁻²⁰.

## Fix

None has been tried. A 422 would keep the promise, and break programs that ask for such a delta today. A longer secret would change the wire, and only move the limit.

## Test

`TinyDeltaTest.aDeltaThatTheSecretCannotSupportIsRefused` is marked as expected to fail.
