# O-5501. In a rolling upgrade, switches of 0.2.0 never returned to a restarted coordinator

Found by a model that tested the operator's tools and had not written the code. Nine switches were homed three, three and three. After the coordinators' upgrade they stayed at six, three and none.

An old switch returns only to a coordinator that has all the frames which it still keeps, and it was no longer told which epochs it may forget. [O-5503](O-5503-an-upgrade-lost-old-switches-backlogs.md) has the fix and the tests. On real processes, the homes were then even again within 25 s of each restart.
