# A second reading of the packet path's front end

A reader who had not written it read the changes from `daf08ce4` to `ca12f98c`, and ran nothing.

| [changed test](test-changes-packet-path.md) | verdict |
| --- | --- |
| `HelperThreadsTest`, `ThresholdSamplerTest`, `DropBoundsTest` | as strict, or stricter |
| `DeployIT.aBadConfigurationGetsOneLineWithItsPosition` | **Eased by one exact line.** A switch with a bad configuration now prints two lines, the first being the JVM's warning about the Vector API. Users will see that |
| `Pipeline` | not read |

No wrong answer was found in the samplers, the sieve, the lanes, the indexes of addresses, ports and protocols, the filter groups, or the plan that is compiled ahead.
Levels in half precision round toward passing, and each candidate is then decided in whole numbers. A plan that was compiled without a list is cached under another key.

Two limits hold only through distant constants, and nothing asserts them. A sieve's slot has 14 bits, and the counters allow about 5,800 measurements. The classifier has 64 bits for 7 fields and two for each list, which allows 28 lists where 24 are admitted.
