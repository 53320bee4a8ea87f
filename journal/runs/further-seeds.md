# Seeds of the simulation beyond those of the tests

These ran with every invariant, as `./highwater lab sim --seeds 101-200 --scenario NAME`. Time is virtual, so the machine's load does not matter.

| code | scenario | seeds that failed, of 100 |
| --- | --- | ---: |
| `f3a83809`, whose checks excused more late reports and first epochs | `FULL_LINKS` | 7, all for a switch that is not in revision 0 |
| `2494ebda` | `FULL_UPLINKS` | 2 |
| `2494ebda` | `FULL_LINKS` | 12 |
| `1747ae9d` | `FULL_UPLINKS` | 2 |
| `1747ae9d` | `FULL_LINKS` | 16 |

No answer was late, wrong or changed in the runs of `1747ae9d`. The failures of the earlier runs were only counted. Seeds 53673 and 54611 of `STANDARD` passed at `2494ebda`.

| seeds | what failed | bug |
| --- | --- | --- |
| 188 of both | a new query's first epoch lacks switches | [L-19](../bugs/L-19-slow-clock-in-a-bare-majority.md), traced on `FULL_UPLINKS` |
| 109 of both | one switch is absent from an epoch for good, after 56 s without a majority and a restart of all coordinators | probably PF-12 or K-11 |
| 119, 122, 126, 141, 158, 169, 171, 180, 181, 186, 189, 195 and 197 of `FULL_LINKS` | a healthy switch is not in revision 0 | probably PF-4 |
| 165 and 197 of `FULL_LINKS` | a revision comes late, or never | probably K-11 |

Only the first row was traced. Thirteen or more such seeds against seven may be a regression, or chance: each change of timing makes new runs.
