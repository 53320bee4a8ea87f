# A full disk costs time

## The problem

When a disk was about to fill, the oldest answers went before their retention ([K-1](bugs/K-1-keys-and-answers-expire-early.md)). Dropping nothing had been tried, and stopped the cluster for good:
answers expire by entries of the log, which a full disk cannot take.

## The design

Stop before the disk is full. `DiskRoom` has three stages: refuse queries, hold revisions, hold answers. What is left is for ticks and snapshots.

- **Whose disk?** What a majority of the voters has, from heartbeats. Going by the leader's would let one full disk of three break the deadline.
- **Oldest first.** Epochs expire in order, and only once answered. The usual order, newest first, could fill the last room with answers that can never expire.
- **Snapshots.** Two snapshots share the store's files, and one is taken every 1,024 entries: 85 minutes while only ticks come. A filling disk now takes one each epoch, and keeps 12 entries of log.
- **The gap of 4.5 s between revisions went.** It saved room by making some revisions late, long before the disk was full.
- **`retention_megabytes` stays,** since an operator who sets it asks for the drop. Its default, half of the disk, went.

## A wrong guess

`FullDiskIT` first filled the disk after three epochs, and waited 3 minutes in vain for them to expire. The eight epochs before the first unanswered one stay open to revisions for 4 minutes, as in any outage.
That delays nothing with a retention over 5 minutes. The test now publishes eleven epochs first.

## Not built

A stretch of `no_data` is still one record for each query and epoch. After a very long outage that can fill a small disk, which now costs only time.
If the answers of every epoch need more than the disk can give, the backlog grows until its reports are dropped, and those epochs get `no_data`.
