# K-212. The listener lost more datagrams than its predecessor with a socket buffer of 4 MB

It was [measured with 1,000 routers](../many-routers.md), in one run of the old design and two of the new. **It did not show with 200, and was not tried again with 1,000,** so the cause is still unknown.

`lab/collector-load 200 DIR 4` ran once, with a buffer of 4 MB, on four shared cores at a load average of 245. The cold listener counted 367,416 samples as lost. In the four measured epochs it lost none, took 0.5 cores, and had every router in 64 `ok` first answers. The old design was not run beside it.

Such losses are counted and bounded. The guide asks for 32 MB, with which 2,000 routers lost nothing.
