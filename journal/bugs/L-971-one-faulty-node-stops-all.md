# L-971. The receipts of one faulty coordinator could stop all the others

**Fixed.** A receipt is now compared with a log by its commands alone.

## How it showed

A model that had not written the code found it by reading, and showed it in a unit test. It was not run on real processes.

A coordinator that decides a request otherwise than the majority stops once its polls show that. Until then it gives its switches receipts, which are genuine, and whose hash covers its wrong verdict.
Those switches then show them to the sound coordinators. Since [receipts are authenticated](../authenticated-receipts.md), one is enough to stop a coordinator, and again after each restart. Before, it took most switches.

## Fix

Once a log has its key for receipts, the lower 32 bits of each step's hash are a checksum of the commands, without verdicts. Receipts are compared by those bits, and coordinators compare all 64 with each other. No message or file of steps changed its layout.
The price is that a lost history is now missed once in 2^32 times, and one CRC for each command.

Two other ways were weighed. Asking for most switches again would reopen [L-25](L-25-removed-voters-revive-an-old-log.md).
Excusing any receipt whose term began alike needs no new hash, but would also excuse voters that were put back with their memory, and went on in the same term.

## Test

`LogDigestTest.aReceiptCountsAgainstALogForAnotherCommandButNotForAnotherVerdict` fails without the fix.
