# L-3704. When all disks were short, a restarted follower never caught up

**Found by** a model that tested the log and had not written it.

**How it showed.** Every disk had 350 MiB free. A follower needed a snapshot whose copy took over 10 s, and was not ready after 100 s.

**Cause.** A filling disk takes a snapshot in each epoch and keeps two, and a short one held none for a follower. So each copy lost its files. [L-108](L-108-short-leader-restarts-a-copy.md) moved the lead to a disk with more room, but equal disks fill together.

**Fix.** A short disk holds a snapshot, and the entries after it, for a follower that has answered a chunk or taken an entry. The hold ends after a minute without progress, or as long as the copy has taken if that is more, since a load takes about as long as its copy.

Nothing is held once half of the 256 MiB reserve is used. Ending holds where answers begin to wait was the first idea. But a full disk stays at that very edge, so the bug would have remained there.

**Test.** `CatchUpHoldsTest`, whose marked case now passes. The tester's script passes.

**Cost.** Expired answers give their room back only after the copy, so answers can wait that much longer on a full disk. A leader with under 128 MiB free still holds nothing.
