# Not waiting for slow switches

## The problem

Revision 0 waited for every switch that was heard and under 2 s behind. Among 4,000 machines a few are always late, so one switch that sealed 1.5 s after each close put every answer at 1.7 to 2.0 s, where the rest needed 0.4.
The promises now let revision 0 go without a switch that sealed over 500 ms late twice running, while the slow ones together are at most 0.1% of the switches and of the epoch's traffic so far.

## Who times a seal

| option | why not, or why |
| --- | --- |
| The switch states when it sealed | A slow clock or a stopped process makes it late without its knowing. |
| The initiator of the merge looks at what the view holds 500 ms after the close. An earlier prototype did this, and took 1,926 ms to 546 with 1,000 switches | The news of a seal needs up to 150 ms between sites, which would count against the switch. The absence of news is its evidence, so a coordinator's failure makes all of its switches late. And only one coordinator knows, though all must show it. |
| **The home times the seal, and its heartbeats name the late switches** | Chosen. It is positive evidence, every coordinator has it, and it outlives the home. |

A home gives a switch the benefit of each doubt: its own pause, a backlog in its inbox, a paced link, or a switch that moved around the close. The exception is a switch that is slow already, which stays so at its new home. Otherwise each failover would cost two epochs of the full wait.

## What "together" means

The promise can be read as limiting the switches that are left out, or all those that are slow. By the first reading, a storm with 500 slow switches could still do without the last four.
We took the second, which satisfies both. It also covers our own faults: if coordinators make many switches look late, none is left out. Its cost is that one more slow switch beyond the limit brings the whole wait back.
Switches that no answer waits for anyway, such as those of routers that export late, do not count towards the limit.

## How much a slow switch carries

The first plan was to compare the sums of the progress messages, which the tuner has. That is too low in just the cases that matter. A switch that is 1.5 s behind has told 2.9 s of the epoch when the others have told 4.3. A full uplink drops progress, which is never sent again. And a switch that moved has told two homes.
So each progress message now also has the switch's traffic so far, scaled up to the whole epoch. That is compared with the network's unscaled lower bound, which errs by about a sixth towards waiting. Bytes and packets must both pass, since a flood of small packets has few bytes.

A switch that has told nothing of the epoch is awaited, unless it told nothing of the one before either, as an idle one does. A flood that begins after a slow switch's last progress message, in the last 0.7 s that it measures or after it has stopped, cannot be known. It is in the revision.

## The checker

`SealTimes` has the rule once more, with its own constants, and never reads what the product says. The simulation gives it the moments at which seals were read, and the exact bytes and packets. The recorded benchmark gives it the delays that the lab put in, and records as the measure of traffic.
A client of real processes cannot see a seal, so the fault tests excuse no switch for being slow.

The recorded scenarios used to ask for any 99.9% of the switches. They now ask for all but the slow ones.

## What has been run

In the simulation, 3,000 switches go without a small one that is 1 s late from its third epoch on, have it in a revision within a second of its seal, and wait for it again once a flooded switch is slow too.

One recorded run of 1,000 switches on five coordinators, with one always 1.5 s late, failed on a machine at a load of 52. None of its 8,982 answers and revisions was wrong, and the slow switch was left out. But the waits were 0.8 to 1.6 s, and one epoch fell to the last resort.
Besides the load, first answers that lacked a switch then still waited for copies of all reports, which [they no longer do](twins-or-lazy-copies.md) for a slow one. What a slow switch now adds to the wait and the processor time has not been measured.
