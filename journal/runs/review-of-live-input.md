# Review of the second fixes to live input

A second reader tried to break the fixes of I-3, I-5, I-7, I-8, I-9, I-16, I-17, I-19, I-20 and S-11. Real processes ran on two shared cores, at a load of 40 to 55. Each case ran once.

## What broke

| case | before | after |
| --- | --- | --- |
| after a restart, a remembered stream sends only templates while it holds a long flow ([I-5](../bugs/I-5-silent-line-card.md); in a test) | complete, with 5,000 of 50,000 bytes | `missing` |
| after a restart, a remembered sampler sends only counters (I-5; in a test) | called exact | `missing` |
| of two probes on one host, one is dead and the other restarts (I-5; in a test) | complete, with half the bytes | `missing` until both are back |
| stragglers that are 900 ms late, every 20 s ([I-16](../bugs/I-16-stragglers-at-a-close.md)) | 4 of 4 answers wrongly `ok` | the first 2 wrong, and then exact |
| a healthy pmacct whose traffic rises and falls ([I-19](../bugs/I-19-samples-have-no-time.md)) | `missing` from 15 of 19 epochs | in all 19 |
| a domain in a pipe falls silent ([I-9](../bugs/I-9-unreadable-frames-in-a-pipe.md)) | `/v1/devices` gave no cause | it says `pipe_silences` |
| a healthy pmacct whose traffic stops and starts ([I-22](../bugs/I-22-traffic-that-comes-and-goes.md)) | `missing` from 17 of 19 epochs | 16 of 19; open |
| `ExportGapsTest` saved a file while its folder was being deleted | failed by chance | waits for the file |

The first run of the two pmacct cases is void, since its script gave both agents the same port.

## What held

- **The held seal, on real processes.** A straggler 300 ms after the close took the switch out of that epoch and the next, and the others were exact. So it was at 700,000 records a second, where a switch starts more threads.
  With a domain that speaks every 8 s, seals that were held past the deadline came exactly in revision 1, and a lost message took the switch out of the epochs around it. A paced link was tried only in a test, with ample credit.
- **Healthy input.** tcpdump as documented was exact in revision 0. pmacct was `missing` from just the two epochs of a pause of 2.5 s.
- **The saved streams.** A new source port costs nothing lasting. A new domain, protocol or agent address keeps the switch `missing` until the file is deleted, as its problem says. That was left, since it cannot be told from a dead line card.
- **The tests.** With the held seal, the round trip's limit, the saved streams, the pipe's sequence numbers and the two rules for sFlow taken out, each had a test that failed. S-11 was otherwise only read.

## The arguments that no fix is possible

- **I-20: withdrawn.** A local card's drops can be read, and now are. More can be tried for a local capture.
- **I-16: too wide,** since it covered disorder that had been seen before. It holds for what is now left.
- **I-5: withdrawn.** It holds for a stream that was never heard, but not for a switch that cannot write its file, and so forgets.
- **I-9, I-17, I-18, I-19, K-2 and S-11 hold.** In each, a healthy input that must contribute gives the same bytes at the same times, or the data comes after any revision.

## The changed tests

All are as strict as before, or stricter.

- Those that used `trust_silence` to end an epoch, or asserted that it does, held the bug itself. They now use a writer that is seen to be idle, or the next datagram. That goes for softflowd's shorter jump of the clock too.
- `assertNotSealedWithout` rightly asks whether the epoch is settled, since the seal waits for that.
- The two tests of a restart now have a real earlier run, and the old form of the first lives on, marked.
- The agent with fifteen samples a second may now be in the bound in place of `missing`, as the contract allows. That test was marked before, and has gained an epoch and a control.
- The rest only follow a new text, a new setting or the round trip.
