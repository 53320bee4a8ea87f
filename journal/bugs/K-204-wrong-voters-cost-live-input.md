# K-204. While most voters' clocks are wrong, live input loses its epochs

**Open.** No answer is wrong, and the promises let bad clocks cost contributors. But these switches' clocks are right, and their traffic is never counted.

**Found by** a model that checked the promises and had not written the code, in [one run](../runs/promises-on-the-new-paths.md).

**How it showed.** `lab chaos --live --kinds clock-majority --seed 204` repeated it. While two of three voters were ten minutes ahead, the switches on flow exports and those on pipes were each missing from the last revisions of about five epochs.
The machine's load was over 100, so that run says nothing of deadlines, and it lost input at other times too.

**Cause.** It is [S-11](S-11-steadily-wrong-clock.md)'s rule. A live switch checks its clock against the voters', and seals an epoch as partial if they differ. That seal is final. The marked test shows this alone, with the real switch.

**Why it is not fixed.** At the time, the switch must stay out: right voters and a fleet that is ten minutes slow give the same readings, and counting would then put traffic in the wrong epochs.
It could seal the epoch whole, keep the report back, and send it for a revision if the voters later come round to its clock, which has not stepped. The epoch would have to stay open for that. This was only reasoned.

**Test.** `ClockStepTest.aRightClockLosesNoEpochOnceTheVotersHaveBeenPutRight` is marked as expected to fail.
