# A second reading of pending queries and lists

A second reader tried to break the fixes of [R-1](../bugs/R-1-stale-coordinator-gives-wrong-labels.md), [K-13](../bugs/K-13-first-epochs-lack-switches.md) and [PF-3](../bugs/PF-3-outage-after-a-list-change.md). The runs had three cores of a busy machine (load 70 to 100).

## What broke, and was fixed

- **A list that changed faster than it was sent missed its changes,** since each dropped the pending one before it. In a unit test none of four took effect.
  On real processes, with 929 kB put every 1.5 s, the version that was acknowledged for one epoch never came into force. With the fix, each of seven epochs had the last version that was acknowledged for it.
- **A leader whose time was behind left a query pending** while older queries were answered. It takes one slow clock, one dead coordinator and a restart. This was shown in the simulation only.

## What held

- 70 submissions were sent as one, two or all coordinators were paused, or one or all killed, twice with two switches paused as well. A third of the clients gave up.
  The 60 that were saved were all listed in the end, no `first_epoch` moved or was out of its limits, retries got the same 201 on all three coordinators, and every epoch's last revision had every switch.
- Logs of 71beb445 and f3a83809, with replaced lists and a cancel, gave the same queries, lists, answers and 201 after a kill. The next change of the list took effect.
- With 1,000 idle switches, 100 submissions in a row took 13 s, and 500 took 10 s at 32 at a time. A paused switch held up the slowest of 40 by 1.5 s, and their median was 0.13 s.
  A fleet of 4,000 did not finish connecting on these cores in two minutes.
- R-1's comparison of the fleet's changes, a hostile or flapping switch, and a backup, restore or forced start while a change is pending were read, but not run. No network was cut.

## The changed tests

| test | verdict |
| --- | --- |
| `SavedAtTheLastMomentTest` | It no longer struck its moment: with only a serving home handing out plans, all 20 cases passed. It now strikes before delivery again, where that defect fails 10, and five new cases strike at the 201 |
| `OutagesTest` | Sound, but its two cases of a change well before an outage would have passed had the change been postponed. They now assert its epoch |
| the simulation's `Operator` | Sound: it acknowledges when the API does |
| `PlanArrives`, `LateNotLost`, `CheckerTest` | Stricter than before |
