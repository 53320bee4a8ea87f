# C-5006: One slow Alertmanager delayed everybody's incidents

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** One rule's Alertmanager took 8 s to reply. Floods of another query and destination got their incidents 7 to 9 s after the close, in place of under 1 s.

**Cause.** Since the fix of [C-4207](C-4207-an-attack-in-an-outage-loses-its-start.md), an epoch waits until every rule has read the earlier ones, so that a backlog is read in order. Under leases, a rule moves on only when its request is accepted.

**Fix.** Nothing waits for a rule to read an epoch that this leader saw published before the next one closed, since that is no backlog. The rule's alerts have their epochs read again when they come. Following each rule ahead during every request lost by reasoning: that shows only what is firing, and would lose a backlog's ended attacks.

**Test.** `SlowDestinationTest`. `RereadEpochsTest` checks that backlogs and new leaders still give the same record.

**Cost.** One more look at the newest answers in each epoch. After an outage or a change of leader, a slow destination is still waited for, for at most 30 s.
