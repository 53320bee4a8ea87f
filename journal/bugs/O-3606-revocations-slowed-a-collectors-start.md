# O-3606: Revocations made a collector's start take minutes

**Found by** a model that tested the operator's tools and had not written them. With 250 routers and 250 revocations, a start took 34 s where it had taken 7.

**Cause.** Each router had its own set of revocations, and checked every signature again.

**Fix.** The switches of one process and one authority share one set, `KnownRevocations.Shared`. A file that equals the last one is not parsed again. Each switch still writes its own file, so nothing changes on disk. Remembering only the checks would have left 1,000 routers with 4,000 revocations each, which by reckoning is a gigabyte of heap.

**Test.** `KnownRevocationsTest.aCollectorChecksEachSignatureOnceAndEveryRouterKeepsThemAll` counts the checks. The case that showed it now starts in 10 s with 250 revocations, and in 13 s without, on a busy machine.

**Cost.** None. A router now also refuses what another router of its collector has learned.
