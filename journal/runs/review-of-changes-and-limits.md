# A second reading of repeated changes and the limits on saved state

A second reader tried to break the fixes of Q-1, K-1, A-4, A-2, A-5, L-12, PF-9, A-10, A-12, Q-10, Q-12 and the viewer's part of K-8. Every run shared three cores of a machine whose load was 40 to 60.

## What broke

- Plain HTTP clients with an unlimited token got 503s under churn, and could reach two fixed limits. That is [Q-13](../bugs/Q-13-plain-requests-refused-under-churn.md). They never got a 412.
- A backup of the first release with over 16 MiB of state did not load. [It now does](../bugs/A-4-backup-too-large-to-restore.md).
- Answers still go early on a disk that is too small for an hour of them. [K-1](../bugs/K-1-keys-and-answers-expire-early.md) has what was tried, and why it stays open.

## What held

- **The old log replays.** Three coordinators of 71beb445 saved 163 queries, 63 cancels, tokens, lists, an alert rule and a revocation, with one owner far over the new limit of 4 MB. They were killed with no snapshot but the first.
  With the new code each gave the same queries, tokens, lists, rules, revocations, 238 audit entries and 21 answers. A retry with an old key got its old id, and the query that was followed had every epoch.
- A-2's first case ran to its end, with heaps of 1 GB. No process ended, and another owner's answers stayed `ok`.
- The tests of PF-9, A-10 and A-12 fail without their fixes.
- A-5, L-12, Q-10, Q-12 and K-8 were only read, and nothing was found. K-8's 503 reaches an unlimited token only if it pipelines while 64 of its requests run.

The Java client and the console still answer a 412 by asking again at once, so dozens of them that change one thing together can be slow.

## Changed tests

| test | verdict |
| --- | --- |
| `Replica`, `QueriesOnRecordTest` and the simulation's `Operator` name the edition of the rules | as strict: they now send what the API sends |
| `MemoryLog` has a hook | as strict. It took commands of any size, and now refuses those that the real log refuses |
| `AlertDeliveryTest.anAttackThatEndedDuringAnOutageIsNotSentAsStillFiring` moves its clock while it waits | as strict: `endsAt` is compared with the same instant |
