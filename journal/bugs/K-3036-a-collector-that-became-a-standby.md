# K-3036. Two routers were only in a revision when a collector became a standby

A model that tested standby collectors [saw it once](../runs/standby-collectors-and-full-windows.md). **It did not show again.**

A throwaway variant of `StandbyCollectorIT` had three coordinators and three sFlow routers, on four busy cores. Twice, the first collector was killed, `fleet apply` made the standby the only one, and 25 s later made it a standby again while the first started. All 29 first answers had every router, and there was no revision.

A new role is a new certificate, so the switch connects again. By reasoning, a report is late if that falls on a close, while the other collector has no whole epoch yet. Neither try was aimed at a close, and nothing logs the moment of the change.

Admission still prices one report of each router, as [the design](../standby-collectors.md#limits) says.
