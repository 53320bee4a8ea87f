# Suspicion only chooses a merge's participants

## The problem

After 280 ms of quiet a coordinator left the view. That gave new merges to the others, moved its switches, kept it out for 5 s and took the log's lead from it. Each remedy added load, and [two hiccups of healthy machines each moved 1,800 switches](storms-and-failures.md).
Five dampers had grown around this, and each decided by another mix of the load, the epoch's size and the moment.

## The design

The view is as quick as it was, and chooses who takes part in new merges. Everything costly waits for one further state, in which a suspect is *dismissed*:

| a suspect is dismissed when | it stands for |
| --- | --- |
| its connections have closed | a process that ended |
| one of its links to the view has been silent for 750 ms | a frozen process, a lost machine or a cut |
| it has been out of the view, or has kept leaving it, for as long | one that is heard but useless: lossy, starved or flapping |
| it asks to be left out | its own shortage |
