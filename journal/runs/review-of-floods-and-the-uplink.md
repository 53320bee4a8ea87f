# A second reader's review of the fixes for floods and for the uplink's budget

It covers R-3, PF-7, S-7, Q-15, K-8 and PF-6. Everything ran on three shared cores, and the machine's load was 50 to 100, so no run says anything about the deadline.

## What broke

- **The new pacer could stall a connected switch for good,** after its own host had dropped some of its packets. On real processes its reports were lost from then on. [It is fixed](../bugs/PF-7-over-2-mbps-on-the-wire.md).
- **The last resort still merged a flood on one core.** [It is fixed](../bugs/R-3-one-victim-on-one-core.md).
- **One switch's false claim could raise every other switch's traffic fourfold** in admission, in a small fleet with listeners. [It is fixed](../bugs/PF-6-envelopes-low-on-flow-exports.md).

## What held

- The divided merge on real processes. Forty switches had 1.3 million sources for one victim, many of them at several switches, and 40 more keys near the thresholds. Three queries counted them. Half of the switches were paused for 6 s, and a coordinator was killed.
  All 63 answers and revisions were true to their bounds, by an independent count, and three of them came from the last resort with contributors. The cores were starved: most first answers lacked switches, those of the first epoch were `no_data`, and the last revision of an epoch came up to 25 s after its close.
- The same with twelve switches, and with pieces of 16,384 coupons or words, so that the steps were divided: all 30 were true.
- With pieces of 64, `DifferentialTest`, `MergeTest` and `SheddingTest` passed. Two of the eight cases of `LastResortTest` then failed, on which revision had which contributors. The far greater number of tasks is the cause, as [a later reading](review-of-the-fixes-that-reviews-made.md) showed. With the real sizes all eight pass.
- The archive has the native library for both processors, with its licence, and the switch's short class path finds it. It loads as an unprivileged user with `no_new_privs`, on Java 17 and 25. Java 25 warns of native access. The project ships no container, and the systemd unit was only read.
  With a `noexec` temporary folder the JDK's sockets are used, with the warning, and the guide now says what to set. On a kernel before 4.19 there would be no warning (read, not run).
- With the native transport, 200 idle switches in one process took about as much processor time as before. So it was with memory on Java 17, but one sample on Java 25 had 455 MB against 297 MB, which was not followed up.
- A full closing window is up to two round trips later than `TimeBudget` assumes. The usual cutoff has 340 ms to spare for that, unless the switch also changes homes. The early cutoff of an overload has none for a switch whose clock is also 250 ms behind. This was only reasoned.
- The marked test of S-7 has fixed seeds, and failed four times of four, each time because the bystander was `degraded`.
- Q-15, K-8 and the throttle of S-7 were read, and nothing was found. `LostAlertsTest` and `SheddingTest` were run. Those fixes were not taken out again.

## Changed tests

`CouponSetsTest`, `HelperThreadsTest` and `AlertTrackerTest` only follow new signatures. `SpreadFloodTest` asserts more than it did, and `SheddingTest` keeps its old cases as they were. The simulation's socket only reports more. All are as strict as before.
