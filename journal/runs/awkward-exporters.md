# Awkward exporters, on the final inputs

26 generated routers each sent to a real switch on loopback, and 12 epochs of each were judged against the known traffic. The generators and the judge share no code with the product.
It ran at `b3b961e4` and at `68312df6`, on three cores of a busy machine, with the same result.

**No answer was wrong, and no healthy router was missing, refused or degraded.**

| routers | all 12 answers |
| --- | --- |
| 22: both directions, gaps in sFlow's numbers, timeouts of up to 60 s, a little-endian rate, pseudowires, rare options, samplers in another domain, and the controls | `ok` and right |
| one whose count of ignored packets rises | `degraded` and right |
| three whose exports cannot be used: sampling by flow, uptimes without a boot time, and uptimes in whole seconds | `missing`, with the cause among the device's events |
