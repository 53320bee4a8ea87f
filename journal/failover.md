# What a failover may cost

The aim is that a failure costs one aggregator's share of the work, once.

## The problem

With two of five coordinators killed in a `kestrel` storm, [nine epochs had under 2% of the switches](recorded-loads.md). On many machines, their return did more harm than their loss.
Reading the code showed work that nobody needed, all of it at the worst moment. The figures are arithmetic, for 4,000 switches.

| waste | now |
| --- | --- |
| Every switch replaced its lost holders at once: 4,800 mutual TLS handshakes at the three survivors, during the close, on the threads that read the last frames | A switch that has a home dials only its holders. Any other coordinator has no spare copies anyway |
| Switches dialled the dead ones about five times in 1.5 s, and each attempt took 4 kB of the uplink's budget | Once at once, and then once an epoch, between the cutoff and 3.9 s, each at its own moment |
| Spare copies were decoded only when their switch had moved, or a merge asked | `PeerMesh.inherits` names them as soon as the view changes |
| All switches moved back within 1.5 s, in mid-epoch. The cold coordinator then decoded what the former home had decoded already | Each has its own turn within two epochs, and moves just after a close. Its status says that the former home works, so the closed epoch is not decoded again |

`SwitchLinksTest` holds the first, second and last in the simulation.

## Results

These are single recorded runs of `lab bench storm-up --profile kestrel --fault kill-two`, on 32 cores. No change above was measured alone.

- At `8235c20a`, with most of them, the view held and nobody was left out. At least 3,958 switches were whole by 1.47 s in each of the four epochs from the kill, in a repeat with logs. **The answers still collapsed,** because several merges shared the survivors' cores. So the waste above was not the main cause.
- At `3d1644f6`, with [one merge for a large epoch](merge-ahead.md) and smaller closing reports, every epoch had all switches. Waits were 1.0 to 1.6 s, but 2.5 s at the kill and 3.5 s four epochs later. **The target of 1.5 s is missed.**
  The 3.5 s is probably the first merge of the two cold processes: they get their switches gradually, but a full share of partitions at once. That run kept no log.

## Options

- **Acknowledge a frame only when two holders have it.** That bounds what a switch must send again (PF-4). It was not built, for three reasons.
  One slow standby would stall healthy homes' switches, as it did in [the relay](simulation.md#bugs-that-seeds-found) (seed 1318). Links that carry the reports but not their copies would lose switches in every epoch, and today lose none (`FullLinksTest`).
  And a closing report of over 64 kB would wait for a peer's heartbeat. So PF-4 stays open.
- **Hold the open epoch's frames back until the switch has moved.** That makes the boundary exact, but idles a full uplink. Moving about 100 ms after the seal gives nearly the same.
- **Move back only if the holder has every frame.** A switch that sends every 200 ms and probes every 400 ms found one on its way each time, and never moved. It may now lack one of the open epoch.
- **Move back whatever the load.** In a general shortage that moved switches to a coordinator that was itself stalling. They now wait while it says so.

## Cost

- Homes are even again 10 to 25 s after a restart, not 5 to 10 s.
- A switch is without its standby for up to 5 s after that has returned, and has no substitute while it is away. A further failure in that time costs a handshake, and 750 ms if the home freezes.
