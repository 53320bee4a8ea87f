# Tests that the vector loops and the threads changed

| test | change | why |
| --- | --- | --- |
| `Pipeline`, which the tests of accuracy share; `CountingThreads` is deleted | Switch 1 no longer counts on three threads. It gives up the helpers' counters in its second step, and takes selections made ahead under older thresholds | One thread now counts. Real helper threads are still run by `HelperThreadsTest` |
| `HelperThreadsTest` | calls the new signatures; asserts the same | |
| `DeployIT.aBadConfigurationGetsOneLineWithItsPosition` | ignores one exact line, the JVM's `WARNING: Using incubator modules` | The JVM prints it before any of our code runs |
| `ThresholdSamplerTest` | stricter: it covers unfiltered sums, and the lifted weights | |
| `DropBoundsTest.anHourOfArp…` | renamed to `anHourOfLldp…` | ARP no longer explains any discard |
