# What the check of the send buffer counts

The run `send-buffer` held the growth of all of a switch's byte arrays to 2.5 MB, and failed once. Three runs at `13b823cd` then took heap dumps, on shared cores. **None exceeded that limit,** so the failure's cause is inferred.

| seed | growth, bytes | frames in the buffer | a frame on its way | the encoders' arrays |
| --- | ---: | ---: | ---: | ---: |
| 905028, in which no buffer filled | 1,830,784 | 1,691,733 | 47,263 | 88,884 |
| 96128 | 2,359,792 | 2,191,296 | 50,589 | 112,677 |
| 96128, counting packets | 2,417,224 | 2,243,765 | 49,710 | 119,433 |

The encoders' arrays held under 10 kB, and the rest of them was empty. Each shard in use has one, of up to 22 kB here, so a few more queries would exceed the limit with no more reports waiting.

The limit is on encoded reports. The check now leaves out that empty room, and counts every other byte as before. Its outage also goes on until a buffer must be full, since several runs had failed for never filling one.
