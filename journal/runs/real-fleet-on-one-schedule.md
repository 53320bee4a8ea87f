# 4,000 real switches on one schedule

## The questions

Players on one machine lack what made a real fleet slow: starved machines, and bursts on links between sites. So only [the same 46 machines](real-fleet-traced.md) can say:

1. What are the calm, storm and cold waits after [the new schedule](../one-schedule.md) and the changes beside it, phase by phase?
2. Do stalls, kills, an emptied disk, a site's cut and a loss of power keep the deadline and the switches?
3. Is any report lost, any answer wrong or any revision degraded, and how long does each backlog take?
