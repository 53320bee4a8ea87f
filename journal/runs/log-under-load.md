# Bad disks and changes of members, under load

**Outcome.** Two of three runs passed. Nothing was lost, wrong or late in any. **One broke `NEW_QUERY` for 1 of 538 queries,** which was saved in the millisecond in which the majority was killed.
The author of the log's changes made these runs, so they are not the independent check.

The machine was an 8-core AMD EPYC VM, at a load average of 7 or 8 and at most 12. Each run had 25 switches and the mix with churn, and was made once.

| run | code | faults | answers checked exactly | longest wait | result |
| --- | --- | ---: | ---: | ---: | --- |
| changes of members, 3 or 4 voters, `wide` at a load of 0.25, seed 61 | `e7dc5e88` | 6 | 6,343 | 486 ms | passed |
| disks, 3 voters, `demo` at 0.5, seed 7101 | `e7dc5e88` | 13 | 25,088 | 892 ms | **`NEW_QUERY`** |
| disks, 5 voters, `wide` at 0.25, seed 7102 | `3614e15b` | 13 | 12,310 | 2,057 ms | passed |

No coordinator logged `installSnapshot failed`. `RandomFaultsIT` also passed 15 rounds with three voters, and 15 with five.

```
highwater lab chaos --isolate --dir DIR --seed 7101 --coordinators 3 --workload demo,switches=25,load=0.5 --kinds \
  empty-disk,old-disk,torn-write,corrupt-disk,old-disk-while-away,empty-disk-while-away,full-disk,stalled-disk,kill-leader,kill-all,pause-leader,cut-leader,loss
```

The run with five voters had `kill-two` in place of `kill-all`. `lab chaos` has no kind for a change of members. So we started `lab up --coordinators 3 --non-voters 1`, recorded it with `lab chaos --cluster`,
and twice did the following with `highwater members`: gave the fourth coordinator a vote, removed the leader and added it again after 8 s, and took the leader's vote away. A change of vote took 2.3 to 4.6 s.
`UnderLoadIT` repeats such changes on the log alone, and kills the leader in the middle of each.

## The query that broke `NEW_QUERY`

The query was sent 4 ms before `empty-disk-while-away` killed the first of the two coordinators that were left. Its `submitted_at_ms` is the very millisecond of that kill, and its client got no reply. The entry survived on a disk.
A retry got the 201 after the outage, 18.5 s later. No switch had heard of the query, so the answer for its first epoch, which began in the outage, had no contributors.

That is [the window that remains](../plan-delivery.md) for a query saved at the last moment, which the guarantees state. The check excuses that window, but it dates a query by its 201, and here that was the retry's.
We think that it should use `submitted_at_ms`. Neither the system nor the check was changed for this run, and the failure stands. [The check was changed afterwards](test-changes.md#the-simulations-links-and-full-uplinks).
