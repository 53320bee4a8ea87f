# K-66. The checkers excused what is promised

**Fixed.** The simulation asks for every healthy switch wherever it asks for the deadline, and the miss that it had excused is gone.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

`HealthySwitchesContribute` skipped an epoch that had two faults, or that began before an outage's 5 s of recovery were over.
Without those excuses, a busy switch missed revision 0 of an epoch that closed over 5 s after an outage had ended. That happened in 8 of seeds 81 to 280 of `FULL_UPLINKS`, with outages only.

## Cause

After an outage, a switch sent the epoch that had just closed until its deadline, 3 s after the close, even if it had too much left for the cutoff. The next epoch's frames waited meanwhile.
A full uplink cannot make up 3 s, so that epoch's seal left 1.8 s or more after its close. Both epochs were missed, where one could have been on time.

## Fix

A closed epoch that cannot leave by the latest cutoff gives way once 354 kB of the next are waiting, which is what the uplink makes up after a close (`Sender.givesWayToNext`).

At first it gave way as soon as it could not meet the cutoff. That cured the same 8 seeds, and harmed seed 155: first answers wait longer after an outage, so the closed epoch would still have been in them. It joined the backlog, which a storm leaves no room for.

Both excuses are gone from every sweep. `lab check` is unchanged. It asks for contributors in each epoch that closes 5 s or more after the majority's return, which is now the simulation's rule too.
No more can be asked of a full uplink, which needs those 5 s to send an epoch again.

`SimulationTest` still lets full links cost contributors. That is [PF-4](PF-4-healthy-switch-misses-revision-0.md), whose marked tests have no such excuse.

## Test

`OutagesOnFullUplinksTest`, and the sweeps of `SimulationTest`.

With the fix, the test went from seeds 10 to 400 to six, and looked for one phrase among the violations. All 391 were then run once at `13b823cd`, and no first answer lacked a healthy switch.
That takes 19 minutes of processor time, so the test has 46 seeds. It demands every invariant but the two of late reports, whose failures the phrase had hidden: see [K-17](K-17-eased-tests.md).

## Cost

The rest of the epoch that gave way is sent as a backlog, so its revision comes later.
