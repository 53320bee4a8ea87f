# G-232. A port that samples itself was counted again at a bundle's member

**Fixed.**

A model that had not written the code found this by reading. If an agent calls a bundle an Ethernet port, a member that samples egress seems to be beneath the packet's input. That was believed even where the input takes its own samples, but has not yet been polled.

For ten minutes after a port has sampled itself, other ports' samples of its traffic are not counted on that deduction, and go into the bound. `SflowDirectionsTest` failed without that.

If the input is a subinterface, the samples are the same as those of a two-port bundle that is sampled on ingress. That remains a stated limit.
