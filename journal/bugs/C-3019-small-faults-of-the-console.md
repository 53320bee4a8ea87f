# C-3019: Small faults of the console and of messages, with K-3047

**Found by** a model that tried the console in Chromium, and had not written it.

| fault | now |
| --- | --- |
| A two-year range that included today was empty | It no longer showed. The reading of long ranges had been rewritten for C-3005 |
| "Plot it" refused `udp 123`, and hid a 400 | It takes a key as pages write it, and the plot shows a refusal |
| The overview said "Live" above "Not live" | It follows the stream |
| "So far 80 s" counted to the last sighting | The figure names that sighting's time |
| An alert that fired twice was shown as one period | An incident saves two times for each alert, and the table calls them "First fired" and "Last resolved" |
| "Alerts are not being delivered" outlasted the fault by 35 s | That was true, since the next try can be 30 s away. The notice says so |
| "Partly mitigated" showed though a wider route covered the keys | `route_states` leaves out a prefix inside an announced blackhole route |
| The advice on drops was to turn GRO off, even with XDP | It excepts XDP |
| A spool that could not be written was logged only once | It is logged again once the file has grown in between |
| The overview's rows were sorted by a hidden column | See C-3017 |

**Test.** `ConsoleDetailsIT`, `IncidentsTest.aRouteInsideAnAnnouncedOneLeavesNothingUnmitigated` and `SpoolTest.eachSpellOfFailedWritesIsLoggedOnce`. The two changes of wording, on retries and on XDP, have none.

**Cost.** None. FlowSpec routes are not compared, so a covered one still shows its own state.
