# Review of the fixes to pipes, clock steps, plans and the classifier

A second reader tried to break the fixes of I-1, I-3, I-9, S-1, S-2, S-4, S-6, S-8, S-10, and cases 5 and 6 of K-2. Real processes ran on three shared cores, at a load of 40 to 60. Each case ran once.

## What broke

All of these are now fixed, each with a test.

| case | before | after |
| --- | --- | --- |
| packets 6 ms out of order across a close ([I-16](../bugs/I-16-stragglers-at-a-close.md)) | 5 of 5 answers wrongly `ok` | exact |
| sFlow with the switch's clock 3 s ahead ([S-11](../bugs/S-11-steadily-wrong-clock.md)) | 2 of 5 wrongly `ok` | `missing` |
| a bursty writer that is steadily 300 ms late (I-3) | always `missing` | exact in revision 0 |
| whole TCP headers without flags, in short frames (I-9) | always `missing` | exact in revision 0 |
| a burst while a calm switch rests (I-3) | `missing` for 1 of 5 bursts | exact in revision 0 |
| a restart long after a file's unreadable set (K-2; in a test only) | `missing` until the next record | contributes |

## What held

- **Traces.** Nine switches under three coordinators, for 12 epochs: an empty file, templates alone, options and other sets to skip, unusable sets, clocks 4 s ahead and behind, and a pause of 11 s.
  Every revision was exact. The paused and the slow switch came in revisions, and unusable sets cost only their own epochs.
- **Real clock steps,** made with libfaketime: 20 s and an hour ahead and back on a trace, and an hour on a pipe. No answer was wrong, and each switch was back with the next epoch.
- **Other writers than tcpdump** were exact in revision 0: at 2,000 packets a second, at one a second, and in bursts of 30,000. After a pause of 8 s the switch was late and exact.
- **tcpdump,** steady, paused, overflowing and cut short, was right or `missing` after these changes too.
- **The classifier** agrees with a naive matcher on random filters, now also with interfaces and labels (`ClassifierTest.agreesOnInterfacesAndLabelsToo`). S-4's numbering was only read.

## What remains

- A quiet link behind a writer that is not a local tcpdump misses the first answer unless `trust_silence` is set. A stalled writer leaves the same empty pipe, and the contract puts no wrong `ok` first.
- A switch that was held up can be `missing` although nothing was lost, if its traffic had a hole meanwhile. An overflow leaves the same bytes, and the contract allows `missing` there.
- A record that comes after the wait at a close, and after the seal, is dropped and counted. Above 82,000 records a second that wait is shorter than 100 ms.

## The tests that the fixes changed

- The two that now set `trust_silence` assumed that silence ends an epoch, which was the bug. They are as strict, and the default has its own test.
- `aSwitchContributesAgainOnceItsClockIsPutRight`, `aWriterThatWasHeldUp…` and `PlanCodecTest` are stricter than before.
- `anEpochThatAStepCutShortIsNotSealedAsWhole` kept its assertions, but without the fix it spun for ever instead of failing. It now allows for dropped records, and heeds its timeout.
- With the product's parts of I-1, I-3, I-9, S-1, S-4 and S-6 taken out, their tests failed.
- `ClassifierTimeTest` limits processor time, not wall time, so load should not fail it. A much slower processor could.

For I-16, three cases of `PipeGapsTest` moved their last record off the close, and two waiting loops no longer wait for records that are held back. Their assertions on whole epochs are unchanged.
