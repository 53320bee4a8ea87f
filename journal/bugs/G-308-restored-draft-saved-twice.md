# G-308. A draft was saved twice after a reload

**Fixed.** An attempt is kept for as long as its draft.

## How it showed

Found by a model that used the console in a browser, as an operator would. The reply to a submission was lost, and the page said that it could not be saved twice. After a reload the restored draft was saved again.

## Cause

The draft was in the tab's storage, but its idempotency key only in memory.

## Fix

The key and the body are stored before the request is sent, under the draft's text. The body matters because the attempt may have been an offer, and the same draft gets another offer once the first has taken its room.

## Test

`ConsoleClaimsIT.aDraftWhoseReplyWasLostIsSavedOnceThoughThePageIsReloaded`.
