# K-3046. A query without a window was refused for the windows' memory

**Fixed.** A model that stressed an earlier release left three leads, which a later reader found in no record. One was a bug.

## The windows' memory

Of 5,000 queries without a window, 96 were refused for `window_memory`. A shared measurement is priced at its widest envelope, and that was applied to its windows' panes too. So a query with a wider envelope paid for a window's growth that nobody had been promised: 1.4 MB in the test. That this refused those 96 is inferred, since the run was not repeated.

A pane is now priced at its own query's envelope. `WindowAdmissionTest.aQueryThatSharesAWindowsMeasurementPaysForNoPaneButItsOwn` fails without that. It costs one more pricing of a window that shares with a wider envelope.

That run also had 61,959 counters reserved of 58,435. That is meant: spare uplink stands in for counters (`FreeCapacity`).

## With no aggregator

- Some epochs of windows had no revision three minutes after both aggregators were killed, on starved cores. In the simulation the only aggregator stands still for 100 s, and every epoch of a window is then revised whole: `OutagesTest.noEpochOfAWindowIsLostWhileTheVotersWorkWithoutAnAggregator`. It was not tried on real processes.
- Answers are `no_data` while `/readyz` says 200. That is the contract: the voters are caught up, and no switch has contributed. `RolesIT` asserts that they answer.
