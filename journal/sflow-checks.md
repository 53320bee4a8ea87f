# sFlow is checked against what it states

## The problem

The switch read neither samples' numbers nor port counters. An agent that skipped 8 numbers of 1,000 gave `ok` answers of 992, stated as exact, in 12 epochs of 12. A port with 981,040 packets and no sample looked idle.
Meanwhile 416 lines guessed at stalls and batches from timing. Each guess had a healthy twin, and kept that twin `missing`.

## Numbers

A skipped number is a lost sample. At a rate of 1 it is a [counted loss](counted-losses.md), so that agent is now `ok` and right in 12 of 12. A lost datagram already declares 18 samples, and its skipped numbers draw on those.
A real switch's 5,855 samples were numbered without a gap. Agents that leave the number at 0, or keep one series for all samplers, are told apart by the numbers themselves, and cost nothing.

## Counters are a gate

Five standard deviations are 5% at 10,000 samples, and "1 Gbps within 10%" on a 100 Gbps port needs 0.1%. So the gap cannot go into the bound.

Comparing each polling interval would keep a healthy router out whenever its traffic jumps, because counters come from a cache and samples are held. Each reading therefore gets a range of times: counters that changed were read after the poll before.
A shortfall is judged with every sample that may belong to the window, and a surplus with only those that must. Eight scripted healthy routers, with traffic that jumps thirtyfold, caches of up to 10 s and counters that wrap, are in 320 epochs of 320.

- **Allowing a second's hold at both ends of a shortfall** was the first form. By calculation it would have missed an outage of 3 s with a poll every second. A sample that arrived before a poll was taken before it, so one end is enough.
- **The seal waits** while a reading lacks samples that may still be held, for 1.25 s after that reading.
- **Faulting a port whose counters rise in one interval without samples** was rejected. Traffic that stopped, behind a stale cache, sends the same.
- **Checking ports that never gave a sample, where no edge is listed,** was rejected. The guide has routers sample only their edge, and they may poll every port.
- **A wrong guess:** that a double count would show in the first epoch. It shows in the second, since stale counters could explain the first.

## A sample's time is its arrival

sFlow allows any hold of up to a second. Covering that would add about 20% to every bound, so the contract defines the time instead, and `BatchBeat` is gone.

The plain rule, that any silence of over 1.5 s spoils its epoch and no shorter one does, was not taken. It would keep out quiet agents and those with a batch every 2 s, and bring back [I-7](bugs/I-7-exporter-stalls.md)'s pause of 0.9 s over a close, whose backlog is a trace.
A real pmacct that was paused for a second sent 34 datagrams in a burst, where its bursts had 5 to 7. So `SampleSilences` keeps two rules: a silence that is unusual for the stream shows a hold-up if it is over 1.5 s, or if a backlog follows it.
Every sFlow test of I-7 passes unchanged, and the three marked tests of [I-22](bugs/I-22-traffic-that-comes-and-goes.md) pass.
On real processes at 10,000 packets a second, pmacct was `missing` from just the epochs of its pauses: 2.5 s and 1 s over a close, and 1 s inside an epoch.

What is given up: a pause of under 1.5 s that loses everything, at an agent without counters, used to be guessed at. It is the same input as an idle second, and now counts as one.
