# Small clusters on a host that withholds time

The build failed in three tests of real processes, on hosts that withheld a third of the processors' time or more. We had suspected the standing merge. **It was not the cause of any.**

All runs are live, on five cores of a shared AMD EPYC VM. "With theft" adds a real-time burner on each core, which takes a third of its time in random bursts of 20 ms on average. The host's own stolen time comes on top.
Processor time is the sum over all threads, read from `/proc` every 5 s.

## The compilers took 43% of the time

`ScenariosIT` runs six coordinators and four switch processes. At `118fae26` they used 522 s, of which the optimising compiler took 176 and the quick one 49. The former never settled: after two minutes it still took 3 s in every 5.
So the cores were full whenever the host withheld half of the time. A switch that had just got its first traffic or plan then missed the last resort, and a batch of 50 queries got no reply in 30 s.

A method is optimised after 5,000 calls. Code that a timer runs 200 times a second gets there in half a minute, and a compilation takes far longer than it will save there.
Coordinators, and the lab's shared switch processes, now wait for 20 times as many calls. No method can lose more by that than 100,000 of its slower calls.
Decoding, merging, bounds and the writing of answers keep the default, since they run once a query and lie on the way to the answer. So do the vector loops.

We did not give the test the quick compiler alone, as other small labs have. That would have hidden what every small deployment pays.

## A list's labels

`FuzzIT` had found a real fault: [S-1701](bugs/S-1701-labels-spelt-again-for-every-filter.md). It made the test outlast its traces, which ended after 370 s. They now last for 46 minutes, and their first 370 s are the same.

## A refusal that hid its reason

`EarlyNoticesIT` sends all 16 routers' sFlow from one thread. If that stands still across a close, its samples may belong to either epoch, and go into both bounds.
Admission allows for the worst recent loss, so it refused the test's query, and blamed the sampling rate alone. The refusal is right, and now says that samples were lost or held up. The trial asks again after such a refusal, and after no other.
