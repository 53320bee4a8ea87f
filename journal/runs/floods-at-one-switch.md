# Floods at one switch

Five real switches ran what admission takes of the standard mix, about 200 queries on `backbone,seed=1`, and one got a DNS reflection flood. This was at `ebd95a86`, once each, with the cluster on three cores of a busy 32-core machine.

| source | million packets a second | load average | first answers with the victim | its interval | slowest |
| --- | ---: | ---: | ---: | --- | ---: |
| trace | 1 | 21 | 12 of 12, `degraded` | not checked | 0.5 s |
| trace | 5 | 77 | 4 of 4, `degraded` | true, from 0.93 to 1.01 times | 1.0 s |
| trace | 10 | 54 | 4 of 4, `degraded` | true, from 0.94 to 1.01 times | 0.5 s |
| `capture://` on a virtual link | 0.27 to 0.36 | 102 | 4 of 4, `ok` | true, from 0.96 to 1.02 times | 1.0 s |

The traces' floods were far beyond the envelopes. The capture had one sender on the same cores, which could send no faster, so no ring overflowed. Times are those at which answers were proposed.

## The cases of the fixed bugs

Each ran once on real processes, after its fix. Only the first had its control run too, which passed.

| case | result |
| --- | --- |
| [S-102](../bugs/S-102-small-packets-inside-envelopes.md) | 18 of 48 queries admitted, and all `ok` in 12 epochs. At `d81c78c9`, on quieter cores, all 48 were admitted and `ok` too |
| PF-502, a shift of port | 0 of 218 envelopes too low; a flood's onset passed too |
| PF-819; S-911 | the promise held; 0 of 269 too low |
| PF-820, with 20 and 100 customers | 0 of 198 and 0 of 208 too low |

Not run: `lab/overload`, and a switch without its native library under real packet loss.
