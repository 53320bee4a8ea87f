# H-5703. After a long silence, a rule with `--for` never fired for floods that the revisions showed

Found by a model that tested [the longer wait for a silent switch](K-3015-long-cut.md) and had not written it. One switch was silent for 420 s, and another was late in every epoch. The oldest four or five of 21 floods were listed three times in a row, and fired nothing.

A rule remembers which revision it has read of the last 64 revised epochs. Epochs now stay open for 120, so an older one was forgotten at once, and its neighbour was judged by revision 0. It now remembers 64 beyond those 120.

`RevisionFollowerTest.aFloodThatIsRevisedInAfterTenMinutesFiresThoughEveryLaterEpochHasARevision` shows it. The finder's ten minutes on real processes were not repeated.

Beside a lagging switch, each rule's saved progress grows from about 0.6 to 1.8 kB, by arithmetic.
