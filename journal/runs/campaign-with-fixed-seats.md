# Two clusters of the fault campaign, with fixed seats

These are the first two of `lab/campaign`'s six clusters, at `9fff01c4`. Each had 45 faults and 25 switches, on four cores of a 32-core AMD EPYC VM whose load average was about 80. Neither was repeated.

```sh
./highwater lab chaos --isolate --dir DIR --seed SEED --coordinators N --workload wide,switches=25,load=0.25
```

| seed | voters | answers | verdict |
| ---: | ---: | ---: | --- |
| 101 | 3 | 55,127 | passed. The longest wait that owed the deadline was 2,160 ms |
| 102 | 5 | 71,472 | **failed:** `DEADLINE` 28 of 960, `OVERDUE` 15 of 90, `CONTRIBUTORS` 14 of 195, `TWO_DOWN` 2 of 15, `LATE_REPORTS` 3 of 329 |

Nothing saved was lost, and no answer changed, was wrong or counted twice, in either.

The five voters' cores were full when sampled, and epochs with no fault failed too, so [R-10](../bugs/R-10-cold-switches-starve-coordinators.md) is the likely cause of most of this. It was not traced.
After `replaced-machine-wakes`, overdue epochs came 26 to 28 s after the majority's return, which may have a cause of its own.
