# A review of the second readers' own fixes

It covers restoring in parts (A-4), plain requests under churn (Q-13), exporters' stalls, clocks and rates, shedding (S-7), leases (A-9), the keys of envelopes (Q-4), R-11, and histories (L-2, L-3, L-15, L-16).
Runs were on 4 cores of 32, at a load of 50 to 60.

## What broke

- **The allowance for slow datagrams brought [I-8](../bugs/I-8-router-clock-behind.md) back under `trust_silence`.** With a router's clock 3 s behind, a complete epoch had 500 of 800,500 bytes. It is fixed, and was shown in a test only.

## What held

- **A restore of 19 MB, on real processes.** All three coordinators were killed after its third part, and came back with nothing restored. Two different backups were then sent at once: one got a 200 and the other a 409,
  all three coordinators had the winner's state, and a retry of each key got its first outcome. In another run only the first coordinator was killed after the third part, and `backup restore` went on by itself and took 5 s.
- **Churn, on real processes.** For 15 s, 24 plain clients made 542 submissions, 542 cancels and 330 changes to two lists. None was refused, and the slowest turn took 2.8 s.
- **Healthy sFlow agents,** in a model of 600 epochs for each case. From 5 to 200 random samples a second, sent each second, when a datagram is full or a second after its first sample, at most one epoch was `missing`.
- Shedding, leases, the waits for rates and timeouts, R-11, the merge's sharing of keys and the rules of histories were only read, and nothing was found.

## Costs that were seen, and left

- A modelled sFlow agent that both counts its uptime in whole seconds and stamps a datagram a second before it sends it loses 2 to 13% of its epochs at 5 to 20 samples a second. No real agent is known to do both.
- At 2 samples a second, an agent that sends only full datagrams loses 23% of its epochs, and the others under 1%.
- A restored backup of over 16 MiB gets a 422 for each new query or list until the state is made smaller.
- Fitting envelopes to their keys cut an idle network's envelope to 43% for a share of 1% from the 201st query on, and for a share of 0.1% from the 21st. A threshold of 100 Mbps was not affected.

## Changed tests

| test | verdict |
| --- | --- |
| `aRateThatIsStatedTooSeldomIsNotBelievedInBetween` | sound: the two epochs that it dropped rest on a rate that was never confirmed. It asks for four complete epochs where it asked for five, and every complete one must still be true |
| `RouterExportsIT` and `Routers` have a fixed seed | the assertions are the same, but they now try one pattern of loss, which is known to be mild, in place of a new one in each run. The seed was therefore taken out again |
| `MemoryLog` refuses oversized commands, and `IdempotencyKeysTest` and `HistoriesIT` assert more | stricter |
| `Node` reads long strings, `StatsCoverageTest`'s fleet has no majority while it is cut off, and the helpers of `BurstAtTheCloseTest`, `RejoinPolicyTest` and `SavedStateFaultsTest` take another argument | as strict |
