# The ledger: time, repeats and lost histories

The log promises order and little else. A command may arrive twice or late, with a stamp from a bad clock, and an operator
may found a new history on an old state. These choices were reasoned, and are held by `LedgerTest`, `ReplicasAgreeTest` and
`StoreTest`. Only what is given with a figure was measured.

## Repeats

The plan was to make each kind of command idempotent. That is not enough: "enrol 16" is idempotent, yet a late copy undoes the
"retire 16" that followed it. And a copy of a refused submission can succeed after its client was told no. So each request
has a random id, and the ledger remembers the last 20,000 outcomes, refusals included. Answers need none of this, since the
first one wins.

## Time

The plan was a ledger time that never goes back, with first epochs taken from it. But then one stamp from a clock 10 s fast
puts every first epoch too far away for the next 10 s, and one from a clock a year fast does so for a year, and expires
every answer too. Now:

- A first epoch comes from its command's own stamp. The ledger's time may correct that by at most 2 s, and the newest
  published epoch is a floor.
- One tick drops at most four epochs, and settles at most four beyond those published.
- The retention travels in the tick, so replicas agree even if their configuration files do not.

One case remains. A submission that reaches the leader's log just as the majority is lost may commit much later, with a
first epoch that has passed. Its client got a 503. Switches did not have the query in those epochs, so their answers cannot
have contributors.

## Retention

Counting from an epoch's close would delete answers as they are published, after an outage longer than the retention. So
an epoch is kept for the retention after its last answer, and nothing is settled or dropped past an epoch that some query
still lacks. The price is that an epoch which nobody publishes would hold everything behind it;
`highwater_unpublished_epochs` shows that.

Answers are keyed by epoch first, so expiry was one range delete ([it is now none](soak.md)), and whole files can be unlinked at once. After 400 MB were
written with 41 MB to keep, the files took 39 MB.

RocksDB has no write-ahead log here, since the replicated log is one. When the disk is full, applying waits and the
coordinator says that it is not ready. On a full 256 MB file system, writes went on by themselves once there was room, and
no row was missing.

## Lost histories

A restore was designed to give the plan a new base version and to skip query ids. Reading the log's recovery code showed
that a forced start loses history in the same way, but told the ledger nothing. The next query would have reused the number
of a lost one that switches still held, and a client would have resumed its stream at a position that now meant another
answer. The log now calls `beginHistory`, which does what a restore does to versions and ids, and moves stream positions
past any that the lost history can have reached, so that such a client gets a 410.

The two differ in one respect. A restore starts queries afresh and never answers an earlier epoch. A forced start leaves no
gap, so it may answer again, and differently, an epoch whose answer only the lost disks held.

Backups leave out answers. An hour of them can be gigabytes, which cannot go through the log as one command, and they would
be past retention by the time most backups are used.
