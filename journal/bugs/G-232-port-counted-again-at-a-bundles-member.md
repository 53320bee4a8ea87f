# G-232. A port that samples itself was counted again at a bundle's member

**Fixed.**

A model that had not written the code found this by reading. If an agent calls a bundle an Ethernet port, a member that samples egress seems to be beneath the packet's input. That was believed even where the input takes its own samples, but has not yet been polled.

For ten minutes after a port has sampled itself, other ports' samples of its traffic are not counted on that deduction, and go into the bound. `SflowDirectionsTest` failed without that.

If the input is a subinterface, the samples are the same as those of a two-port bundle that is sampled on ingress. That was left as a limit at first.

Now the deduction needs the output to have a sampler of its own, since a bundle's samples are taken by its members, or else `samples_packets_once`. Without either, the samples are in the bound (`SflowDirectionsTest.aSubinterfacesTrafficIsNotCountedAgainAtAMemberOfAMislabelledBundle`).
Asking every such agent for the fact was no option, because one that samples both ways cannot state it. The cost is that line for a bundle sampled on ingress whose traffic leaves by a port without a sampler. Four tests of such bundles now state it.
