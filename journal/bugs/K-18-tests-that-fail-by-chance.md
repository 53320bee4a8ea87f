# K-18. Some tests have failed now and then

**Open.** A few tests on real processes have failed by chance, and not every cause is proven. The tests of live traffic can also fail if a process stalls across a close, which is the part that its marked test shows.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

`ScenariosIT` failed 8 of 60 trials of an earlier check of cancelled capacity. `RouterExportsIT` failed twice. `EnvelopeIT` once had a tiny query refused, and `RecoveryIT` once timed out while forming.
`AlertDeliveryTest` hung on busy cores, and `SpreadFloodTest`, which is expected to fail, came within 7% of passing.

## Cause

`RouterExportsIT` sampled and lost datagrams without a seed. `AlertDeliveryTest` raced with its own still clock. `SpreadFloodTest` had only a limit in milliseconds. The other three causes are inferred.
The simulation's tests are exact for one commit, so any change of timing makes new runs.

## Fix

`AlertDeliveryTest` waits for its retry, and `SpreadFloodTest` also has a limit that does not depend on the processor. `RouterExportsIT` and `LiveTrafficIT` can still fail if a process stalls for over 250 ms across a close.
A fixed seed was tried for `RouterExportsIT` and taken back: it lost at most six datagrams in any epoch, so the test was less strict.
The routers' draws now have a seed and begin with an epoch, so each epoch has the same samples in every run. The losses are a list, of 0 to 9 datagrams an epoch, at seeded moments.
By calculation, chance gave an epoch with 9 or more in about 1 run of 90, and every run now has one. What is given up is that each run tried other samples.
The next step is to run `ScenariosIT`, `EnvelopeIT` and `RecoveryIT` many times on an idle machine.

## Test

`AlertDeliveryTest` then passed 15 times in a row on busy cores. `RepeatabilityTest` found the three draws without a seed, and now passes.
`RouterExportsIT` passed with the list, on five cores of a machine with a load average of over 100. Its worst epsilons were 0.134 of the 0.15 that was asked for, and 0.195 of 0.25. `LiveTrafficIT.theRateIsStillThePlannedOneIfTheSenderStallsAcrossAClose` is marked as expected to fail. No test shows the other causes every time.

At `b8e48d7c`, on eight shared cores of a machine with a load of over 100, `AdmissionIT` once got no reply within 2 s, and `LiveTrafficIT` once read 12,065 packets from softflowd where 25,000 were planned.
The switch had logged that softflowd was held up, so its sender probably was too. That test does not record what it really sent, but [a tester got a like reading](../runs/testing-the-fixes-for-clocks-and-views.md) by pausing only the sender, and the answers were true.
`AdmissionIT` failed in the same way at a later commit, again with four tests at once on eight full cores. Its first request took 0.6 s in three tries with cores to spare, and 0.2 to 0.8 s at `fde09d94`.

`.ci/run` then failed at `bbafaf82`, on a machine where it had just passed, in `AdmissionIT` and two cases of `ChaosIT`. Its load was 25, and the system tests took 17.5 minutes where they had taken 12.5.
One cause was in the product: [K-21](K-21-huge-pages-stop-a-coordinator.md). The other was that four tests ran at once, so a test with a time limit ran beside others that start clusters or flood them.
Those that are tagged `timed` now run one by one, after the rest. Their limits, timing, workloads and seeds are [unchanged](../runs/test-changes.md).

## Cost

The system tests take about 7 minutes longer on 32 cores.

## Two milliseconds in `softflowdExportsIntoAListener`

It failed once, over NetFlow v9: flows were placed 3 ms late, where it allows 1. Their counts were right. The listener had waited for a core, and [the test now holds its clock meanwhile](../runs/test-changes-steadiness.md).

## Five slow disks

[Six causes in the product](../starting-on-slow-disks.md) were removed.

The test later passed in 39 s with its set-up, and then failed once under a load average of 90 on 32 cores. Its logs show one roll call and one term, as designed, but the JVMs took up to 22 s to start, and Ratis 18 s more.
The winner was elected after 58 s of the 60. So it still needs most of two cores to itself.

`MembershipIT.restartsOneAtATimeHandingOverTheLead` failed once in the same way, while it formed its cluster on shared cores. Its JVMs took about 11, 30 and 36 s to open their ports, and handshakes timed out. One roll call then passed, about 4 s too late.

## Five voters on their peer ports

[L-101](L-101-unsaved-entries-beneath-a-snapshot.md)'s case once found five voters not answering on their peer ports. That has not been traced.

## Properties with random seeds

Each jqwik property was repeated for 8 s with fresh seeds, and none failed. Fourteen slow or statistical ones then had over a minute each, which was 13 to 830 runs, and none failed either.
