# K-3. Full links between coordinators stopped all answers

**Open.** Full links now cost contributors and not time, with two exceptions. In the first epoch on a link that has just become narrow, some switches move and the leader may change. Links that barely carry the heartbeats and statistics, such as 2 Mbit/s for five coordinators, can still make answers late.

## How it showed

With three coordinators on links of 9 Mbit/s, which was 1.9 times their reports, 6 of 6 epochs were late, by up to 29 s. Switches moved 1,981 times, and the log went through 21 terms. In `lab/overload`, ten epochs had no answer (PF-1).

## Cause

Nothing limited what was sent to a link, so it dropped heartbeats and the log's messages. Each exclusion then moved switches and the lead, which added load.

## Fix

A coordinator measures the queue on its link, and once that has been full it paces switches, spare copies and statistics. In an overload, an exclusion must last 2.25 s before it moves switches or the lead.
Pacing begins only after a queue has stood for 240 ms, and that is what remains. [The journal](../deadline.md) has the design, every run and the next steps.

## Test

`KnownGapsTest.fullLinksThatDropPacketsKeepTheDeadline...` (four cases) failed before, and passes. So does `InboundLinkTest`. On real processes the links of 9 Mbit/s had no late epoch and all 60 switches, and `lab/overload` had every epoch on time.
`KnownGapsTest.linksThatBecomeVeryNarrowHaveNobodyLeftOut` is marked as expected to fail.

## Cost

Heartbeats and the messages between switches and coordinators have new fields. On a paced link a burst waits for a round trip, and the cutoff is 200 ms sooner.
A coordinator that freezes keeps its switches for 0.75 s longer while links are paced, and 2.25 s in an overload, so they can miss revision 0 of that epoch.
