# H-105. Unread replies fill the heap

**Fixed.** A batch's refusals are kept compressed, and count as held until they are sent.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Each refused batch of 4 MB held 340 MB. After five, a coordinator with 2 GB kept failing `/readyz`.

## Cause

each `Problem` holds JSON trees of the query and its offers, and `Exchange.send` counts only the piece being sent.

## Fix

`BatchResult.Refused` keeps a refusal as compressed JSON. Plain bytes would not do: offers repeat the query, so one legal batch could pass the 32 MB that the API holds, and be cut off every time. `Reply.restBytes` adds what later pieces need to the claim of an unread one.

## Test

`BatchResultTest`. No test in CI fills a heap.

## Cost

Each refusal in a batch is compressed once.
