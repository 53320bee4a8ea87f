# Looking at a sampled network, as a new user

The model that wrote the page for lists tried the overview and the guides on real processes. Three coordinators and 8 routers shared three cores of a busy machine. The routers sent generated sFlow at 1 in 4,096 over loopback, for 306 Gbps.

| step | what happened |
| --- | --- |
| Upload 2,000 customers in the browser, and turn the overview on. | Both totals and all five tables were there after 15 s. The tables had 3 to 8 rows, which is every key above a threshold that these samples support. |
| Submit the 20 queries of the README, the guides, the tutorial and the command line's page. | All of the guides' were admitted. The README's distinct count was refused, as its comment says that it is on samples. So were the two of the tutorial, which is for the unsampled demo, and in which one is meant to be refused. |
| Restart each coordinator with `history_megabytes: 1`, while 1.5 GB is reserved. | A new kept query was refused, and one without `KEEP` admitted. The five points of a standing series were unchanged, and three more came. One refusal named the wrong cause ([Y-3](../bugs/Y-3-a-full-budget-blamed-on-samples.md)). |

Grafana was not run.
