# Tests that changed with incidents

| test | change | why |
| --- | --- | --- |
| `ConsoleIT` and `ConsoleRevisionsIT`, where they follow a key up | five follow-ups in place of four | The console also asks by /16 |
| `promise_recorder.py`, `ONE_QUERY` | leaves out the owner `(incidents)` | Two rounds of follow-ups have the same names, and no client submitted them |
| `promise_recorder.py`, `ALERT_TRUE` | also accepts a key that no answer lists, if its exact count over all switches passed the threshold just before | An early notice can raise an alert, and its switch can die before the close |
| `promise_recorder.py`, `REVISIONS`, `CONTRIBUTORS`, `LIST_SWITCHES`, `QUERY_SWITCHES`, `OK` | go by reports and gaps | For a query without a window they are what they were |
| `AlertsIT.noAlertIsLostWithTheLeaderAndARepeatKeepsItsId` | its query has `LIMIT 100`; every assertion is as it was | A rule now turns early notices on, so the next key rightly fired before the last was resolved. A top N gets none. `AlertDeliveryTest.aNoticeFiresAtOnceAndTheNextLeaderResolvesThatAlert` covers a notice through a failover |

A second reader found three of the first four as strict as before, and `ALERT_TRUE` looser by necessity. It would also excuse a rule that waits for several answers, which no notice can fire; the recorder has no such rule.
Of the fifth: its assertions are as strict, but its workload changed, so no test in CI now loses the leader on real processes under a rule with early notices. The recorder does.

## `IncidentsIT` judges estimates by their intervals

It demanded "Peak: 64 Gbps" and shares of "100%", and once got 64.1 Gbps (62.6 to 65.6). Switches round at random, so the test was wrong. Since `c89a7bec` each of those lines must state an interval that holds the true rate and lies within a tenth of it, and a share.
The reports must now be right before the restart as well as after it, and the carpet's entry point is checked too. Faults, traffic and the time limit are as they were.
A second reader found that justified, and the intervals stricter than before, but the estimate itself unchecked and a share of 90% too loose. As it asked, an estimate must now be within 2%, and a share at least 97%.
