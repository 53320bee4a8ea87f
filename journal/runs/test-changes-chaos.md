# Tests that changed with the chaos faults for fixed seats

| test | change | why |
| --- | --- | --- |
| fault `forced-start` | The others join by order, and the clients' token is enabled. | A forced start now founds a new cluster. |
| the checker, after a forced start | It excused whatever was acknowledged from 1 s before the fault to its end, in reads at any time. It now excuses only what the founder's disk lacked, and only in the new cluster. It adds `CLUSTER` and `SUSPENDED`. | Stricter. The disk is read with the product's own code, so it must also hold every answer that its coordinator had served. |
| fault `revoked-coordinator` | The revoked node is forced as a sole voter, with the others as its non-voters. It returns without its mark. | A cluster with their seats would never start, and so would offer them nothing. |
| `CheckerTest` | Answers name a cluster, and events' ids are numbers, as real ones are. `aForcedStartExcusesOnlyThePositionsFromBeforeIt` records a forced start and not a fault, with the same assertions. | As above. |

Six usual kinds were added, so a seed of `lab/campaign` deals another order than before.
