# O-310. A restore dropped the withdrawals of routes

**Fixed.** A backup keeps them.

## How it showed

Found by a model that read the code of backups. An attack that went on through a restore would have its withdrawn blackhole announced again. It was not run with a real speaker.

## Cause

Backups left all decisions out, since every alert starts anew after a restore.

## Fix, test and cost

A withdrawal now passes to the same key's alert, if that starts within five minutes of the restore. Approvals are still left out, since one may have been taken back after the backup. `SuccessionTest.aWithdrawalHoldsForTheAlertThatStartsAnewAfterARestore` shows it.
A new attack on that key in those minutes gets no route until it is approved.
