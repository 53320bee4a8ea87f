# Rules for routes with windows, checked from outside

Somebody who had not written them checked that a flood on one host drops no prefix around it. The checks were unit tests with made-up answers and alerts. No flood with a window was run live.

| tried | result |
| --- | --- |
| hosts and /24s with windows of 60 and 60 s, 60 and 5 s, and 15 and 60 s | **the prefix did not wait for the host** ([A-1303](../bugs/A-1303-window-drops-a-prefix-for-its-host.md)) |
| the same with 5 and 60 s | it waited |
| a host that fires 10 or 60 s after its prefix, with a window of 60 s | **`mitigate` kept the prefix's route** (A-1303) |
| a host's alert that ends before its prefix's fires | **the prefix was announced** (A-1303) |

The fixes of [A-1301](../bugs/A-1301-range-with-a-window-drops-a-prefix.md) and [A-1302](../bugs/A-1302-range-never-fires-past-retention.md) were read, and are right for a steady flood.
Two limits were seen by reading, and not tested. A range counts as a rule for its shortest length, so `dst_ip/20` does not wait for `dst_ip/16..32`; the guide now says so. Waits follow a query's newest version, so an edit that shortens a window shortens them while the old version's last answers still come. Both became [A-1304](../bugs/A-1304-prefix-does-not-outwait-every-part.md).

**Changed tests.** A-1301's test now publishes the same answers through a shared helper.
