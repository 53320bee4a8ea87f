# Fault tests: a record from outside, and a checker that knows only the contract

**Outcome.** Clients record all that they send and read while real processes fail, and a checker holds the record against each promise afterwards. It was written without reading the system, and it catches all eight planted defects.
Cuts are made with network namespaces, so the product does not know that it is being tested.

It later became [the only checker](one-checker.md).

The parts:

1. [The checker](#the-checker)
2. [Cutting a lab's network](#cutting-a-labs-network)

## The checker

**The problem.** A test written by a system's authors tends to excuse what they already believe. So the
checker (`lab.history`) was written by someone who had not read the switch, the wire or the coordinator,
from the contract and the API's description alone. The code was read only afterwards, to find causes.
It uses the lab's oracle, and the product's JSON parsers for queries and answers.

[The final check](runs/fault-check-before-the-rewrite.md) has later results.
[How to run it](../docs/how-to/fault-tests.md) lists the 39 kinds of fault and what each excuses.

**Choices** (reasoned, not compared).

- *Record first, check later.* Checking as answers arrive would take processors from the clients that
  time them, and a saved record can be checked again.
- *Excuses come from the faults.* If `/readyz` decided who owes the deadline, a system could pass by
  calling itself unready. Only a coordinator that a fault names is excused.
- *A reader stays with each coordinator.* A client that fails over would hide a late one.
- *A small network.* With 25 switches, "99% contribute" means all of them, and the oracle can count
  every revision of every epoch again.

[The first campaign](runs/first-fault-campaign.md) has its runs, and the bugs that it found.

### Can the checker fail?

`lab/plant` applies one patch of `lab/defects/` to a scratch copy, and runs a short chaos.

| patch | defect | caught as | failures |
| --- | --- | --- | --- |
| `1-saved` | epochs missed in an outage are given up | `EVERY_EPOCH` | 1,076 of 2,348 |
| `2-on-time` | no second merger, and slow failure detection | `DEADLINE` | 7,493 ms |
| `2-final` | a revision is stored over its answer | `FINAL` | 18 of 2,134 |
| `3-accurate` | a sum's bound ignores what switches dropped | `BOUND` | 530 of 705 |
| `4-counted-once` | a repeated frame is merged again | `EXACT_TOTAL` | 41 of 420 |
| `4-retried` | idempotency keys are not kept | `IDEMPOTENT` | 1,517 of 1,545 |
| `5-quiet` | every answer is called `ok` | `FORM` | 185 of 4,273 |
| `5-refused` | admission ignores the budgets | `OK` | 2 of 7; weak evidence, as the real system fails this too |

Two patches were not caught at first. `2-on-time` did not make anything late: the system redialled the
silent peer after 2.5 s, and the longest wait was 2,473 ms. It now removes that too. `4-counted-once`
showed no wrong total in four faults, probably because a switch resets a connection that it abandons,
so that few frames arrive twice; it now gets ten faults that cause resends.
`CheckerTest` also spoils a faultless record in ten ways.

### Not tested here

Power loss, a destroyed machine, and repeated or reordered packets need [separate machines](runs/faults-on-separate-machines.md); the kernel
had no netem, so delay is only a queue's. A clock is set at a restart, and never steps in a running
process. Budgets are read from the switches' own meters.

## Cutting a lab's network

### The problem

`lab cut` must make real processes lose each other's packets, both ways or one, while a checker on the
host still reaches every API. The product should not know that it is being tested.

### What was chosen

A network namespace for each process, each wired to a router in one more namespace. A cut is an nftables
rule on that router. The host gains one link and one route, and no firewall rule, and deleting the
namespaces removes the rest.

Only reasoned about, not built:

- *A TCP proxy in the lab.* It needs no root, but it acknowledges what it then drops, so the sender's TCP
  never backs off as it would in a real cut. Switches also learn addresses from coordinators, which would
  all have to be rewritten.
- *Firewall rules on the host's loopback.* All processes send from 127.0.0.1, so a rule cannot tell who is
  speaking unless the product binds its outgoing sockets for the lab's sake.

### Addresses from 127.0.0.0/8

Private addresses are the usual choice. But a client that is still retrying after `lab down` would then
follow the default route to whoever has that address. Loopback addresses never leave the machine, and they
make the API local, as it is without isolation. Linux routes them over a link once `route_localnet` is set
there and a longer prefix stands in the local table.

The first try gave the router no address and had it answer by proxy ARP. No packet passed. With an address
on each of its links, used as the gateway, they did.

### Finding processes

Outside tools kill a process and run its `command` again, so remembered pids go stale. Every command
carries `-Dhighwater.lab=DIR -Dhighwater.process=NAME`, and `lab down` looks for that.
