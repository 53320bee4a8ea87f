# A second reader's review of the rules for routers' exports

It covers I-2, I-4 to I-8, I-10 to I-15 and cases 1 to 4 of K-2. Runs were on 3 cores of 32, at a load of 30 to 60.

## What broke

Each has a test in `ExportGapsTest` that failed before its fix.

| what | result | recorded in |
| --- | --- | --- |
| A rate changed just after its options, within a long flow | a complete epoch 27% too high | [I-4](../bugs/I-4-sampling-rate-changes.md) |
| A stall of flows or samples soon after another silence | up to 60% wrong | [I-7](../bugs/I-7-exporter-stalls.md) |
| A late batch of samples; a pause of 2 s at 60 samples a second; a queue that emptied | 20 to 40% wrong | I-7 |
| A timeout that was raised between two options, 10 s apart | 500 of 4,000,500 bytes | [K-2](../bugs/K-2-input-that-reads-too-low.md) |
| A burst at an agent that reads its pool before it sends | `missing` though sound | K-2 |
| Flow datagrams that take 2 s to arrive | `missing` though sound | [I-8](../bugs/I-8-router-clock-behind.md) |

Still open, each with a marked test: softflowd after a switch's restart ([I-17](../bugs/I-17-softflowd-on-a-quiet-link.md)), a probe that loses packets between two exports, and a delay of samples that changes slowly (both K-2).
An sFlow agent with few samples (15 a second in a model) can still pause for 2 s unseen, since chance leaves such gaps too.
A rate that is stated only once, and not promised, keeps its switch `missing`. I-4 says why that must be.

## What held

- On real processes, before these fixes and after them, softflowd with and without biflows, a paused pmacct, a paused switch, a stalled exporter, a new rate, a slow clock, a silent line card and a crafted datagram gave no wrong answer.
- With the first of them, neither did pmacct that was steady, slow, bursty or paused four times, a paused or restarted switch, or softflowd paused for 20 s. Each was back by the second whole epoch after its fault.
- With all of them, pmacct at 60 to 10,000 packets a second was in every epoch, and at 1,000 was `missing` just where it was paused for 1.6 to 2.5 s.
- A model of flow exporters (timeouts of 1 and 10 s, 0.2 to 10 flows a second, clocks within 250 ms, stalls and losses of up to 25 s) had no wrong epoch in 864 runs, and none `missing` away from its fault.
- K-2's argument for case 2 is sound: the two routers send the same datagrams. Its remedy was not, and has been mended.

## Changed tests

- The marks that were removed from `ExportGapsTest`, and softflowd's buffer in the command that `LiveTrafficIT` reads, weaken nothing.
- `aRateThatIsStatedTooSeldomIsNotBelievedInBetween` demanded two epochs with parts of flows that outlast the last options. That is the fault above, so it now demands the four epochs before them.
- `RouterExportsIT` now seeds its sampling and its loss. Unseeded, it could lose enough datagrams in one epoch to pass the epsilon that it asks for. The seed was later [found to be too mild](review-of-the-second-fixes.md), and taken out again.
  It and `LiveTrafficIT` still fail if a sender or the listener stands still for over 250 ms across a close that they check.
