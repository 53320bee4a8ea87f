# PF-201. A list's 422 was not final

**Fixed.** A refused list stays refused for its key.

## How it showed

Found by a model that checked a record against every promise, and had not written the code. A list got 422, and a later version was saved. After a cancel, the first request was sent again with its key, and replaced that later version.

## Cause

The coordinator refused the list by itself, so the log never heard of the key.

## Fix

With a key, the objection goes to the log in the command, and the reply is the log's outcome.

## Test

`RefusedKeysTest.aRefusedListIsNotSavedByARetry`.

## Cost

One entry of the log for each such refusal.
