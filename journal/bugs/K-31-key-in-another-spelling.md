# K-31. A key that was spelt another way was shown as not listed

**Fixed.** A key is read by its query's fields.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. Six spellings of a flooded key, such as `2001:DB8::A udp`, showed it as never listed.

## Cause

The command line and the API compared text.

## Fix

Both use `KeyText`, and refuse what no answer could list. It caused [A-305](A-305-key-of-two-labels.md).

## Test

`KeyTextTest` and `AnswerExcerptTest`. The case was run again on real processes, and passed.

## Cost

A request with an impossible key gets a 400, where it got empty answers.
