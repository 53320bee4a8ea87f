# Samples are placed by their ports, and the core is listed

**Outcome.** A port in neither `edge_interfaces` nor `core_interfaces` keeps the switch `missing`. An sFlow sample counts if its input took it, is skipped if its output took it, and is otherwise in the bound, unless `samples_packets_once` is stated.
`traffic`'s main code lost 584 lines and gained 188 (`a2d5a85c`).

## The problem

Two guesses stood in for what the operator knows. `EdgePorts` took an unlisted port for the core while the listed ones looked alive. `JoinedPorts` ran a CUSUM test on samples without an output, to tell a port that had joined a bundle from one that sampled the bundle's traffic as it left.
Both left floods out of `ok` answers ([I-911](bugs/I-911-short-stay-in-a-bundle.md), [PF-814](bugs/PF-814-bundled-flood-with-another-output.md)). The last fix of the second made it worse: a new path began with full credit, so all 6 bursts of 2,400 samples at a newly joined port went unlisted.
Meanwhile healthy routers were `missing`: one with an idle backup port ([S-201](bugs/S-201-idle-backup-port.md)), and one that names subinterfaces ([G-204](bugs/G-204-subinterfaces-sampled-both-ways.md)).

## The list of the core

| option | result |
| --- | --- |
| Refuse every list of edge ports that lacks `core_interfaces` | Not built. It also stops a test bench or probe on the switch's own host, which needs neither `streams` nor `edge_interfaces` today |
| Read a lacking list as empty, everywhere | Not built. It is safe, but a router would turn `missing` after the upgrade, in place of an error when the file is checked |
| Require it for a remote exporter, and read it as empty on this host (chosen) | No wrong answer either way. `core_interfaces: none` exists because a spreadsheet's empty cell cannot mean an empty list |

## Directions

The plain rule compares the sampler with the input and the output. It ends PF-814, but a router that names subinterfaces has a sampler that is neither. If it samples both ways, `samples_packets_once` is untrue of it, so it could never contribute. These were weighed for it, by reasoning only:

| option | verdict |
| --- | --- |
| A setting that maps subinterfaces to ports | Hundreds of lines for a router, which go stale |
| Infer a port's subinterfaces from which samples balance its counters | That is the statistical guess that we were deleting |
| Deduce it from `ifType` (chosen) | One Ethernet port is never beneath another. So if an Ethernet port samples a packet that leaves by another Ethernet port, it took the packet at its input, and is beneath that input |
| Also deduce egress, from an input that is another Ethernet port | Dropped. Some agents call a bundle an Ethernet port. A new member's flood would then be skipped, which is PF-814 again. With the chosen rule alone it is in the bound |

A sample between two subinterfaces counts only if the sampler is beneath the input, and the output is known to be above other ports only. Without the second half, traffic between two VLANs of one port would count twice.
Links were at first kept until the agent restarted. A port that left its bundle then had all its traffic to that bundle in the bound for good, so a link now lasts ten minutes. The port's counters check the outcome, even if only its subinterface is listed.

`samples_packets_once` is believed only until a sample is taken by its output. That costs the open epochs, and the plain rule holds for the next ten minutes.

## Results

Scripted agents fed real switches, for 12 epochs each, once.

| agent | before | after |
| --- | --- | --- |
| A burst at a port that joined a busy bundle, in every other epoch | 6 wrong | 6 `missing`, 6 right |
| Subinterfaces sampled both ways, with all ports or with traffic between peers | `missing` | 12 right each |
| Subinterfaces on ingress, listed without their ports | `missing` | 12 right |

## Costs

A router that samples only ingress needs `samples_packets_once` for traffic between two bundles, for a sampler of the whole device, or if it does not poll its output ports. So does a host for its own packets. A router that samples multicast on egress is `degraded` or `missing`.
Each new core link needs a line. An agent that calls a bundle an Ethernet port, and samples its members on egress, can be counted twice until the members' counters show that.
