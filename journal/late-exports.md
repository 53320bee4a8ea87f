# Revisions wait up to 90 s for flow exports

## The problem

25 of 31 public export files hold flows for over the 25 s that a switch would wait. Junos defaults to 60 s, and SR OS 23.10 takes no less than 30 s. Such routers were `missing` for good.
Waiting longer makes every coordinator keep the *other* switches' reports for as long, and cancelled queries stay in the plan. A fleet without such routers should not pay that.

## Who decides how long an epoch stays open

| option | verdict |
| --- | --- |
| 100 s for everyone | Simplest. But one dead switch makes every epoch incomplete, so any fleet would hold 20 epochs in place of 8 |
| a setting on the coordinators | A wrong value loses routers without a word |
| each switch's present delay | It comes too late. A listener learns that it must wait longer when its router falls silent, and then sends no statistics |
| the last epoch that each listener has sealed | With options once a minute, twelve epochs are sealed at once, ahead of their frames and revisions |
| **the longest that a switch may come to wait** | Chosen. It is a constant of the source: 89 s for a listener of flows. So a fleet with short timeouts pays too, but only for epochs that lack a switch |

Only the last was built. It travels in the statistics, which every coordinator has. A connected switch that has stated nothing yet counts as slow, and so does any in a coordinator's first 15 s.
Otherwise a restart would drop the saved reports that a revision still needs. A longer window keeps epochs open, and reopens none.

The first guess was that the plan, the lists and the secrets would each need a longer horizon. None did: all follow the log's finalized epoch, which already followed the report path's window.

Alerts cannot ask the fleet, since any leader must reach the same result from the log. A rule waits 100 s while revisions have lately come over 40 s late. A new rule records whether any switch was that late, or its first minute would raise `degraded`.

## The listener

- It waits for a timeout of over 15 s and a fifth more. A public Huawei export with 60 s held a flow for 71.
- A stream that has carried flows may be silent until 89 s after a close, so an idle router that speaks once a minute contributes. Giving every doubt that long was tried first. It delayed by a minute the advice for an exporter that was never heard, and was taken back.
- With a timeout of 60 s and options every 60 s, a rate is confirmed after an epoch's last flow only up to 120 s after the close. At 89 s, options since the close now suffice. A change in between leaves no trace in time, and is a stated limit.
  Options that are rarer still need `sampling_rate`, which `source check` prints. Believing them would bring back [I-4](bugs/I-4-sampling-rate-changes.md).
- A record of 70 s used to be refused. It may now be a long timeout, or a repeated first start. The first such record therefore spoils its own epochs.
- Element 252 stands in for 10. A list of logical interfaces would match no physical port, and all would pass for transit. So the switch is `missing` until some port has matched.

## Results

26 generated routers fed real switches for 12 judged epochs, at `a4e86f37` on three cores. No answer was wrong. Timeouts of 30 and 60 s, and options every 60 s, were `ok` in all 12; before, the first two were in none and the third in half.
Three stay `missing`: sampling of whole flows, uptimes in whole seconds, and MikroTik's IPFIX without `stamp_by_arrival`.

`LongTimeoutsTest` has the listener in virtual time. `LateExportsTest` has the cluster, with delays of up to 89 s, queries that come and go, and restarts of one coordinator and of all three.
The coordinators' memory in a large fleet with one slow router was not measured.
