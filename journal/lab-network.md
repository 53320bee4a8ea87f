# Cutting a lab's network

## The problem

`lab cut` must make real processes lose each other's packets, both ways or one, while a checker on the
host still reaches every API. The product should not know that it is being tested.

## What was chosen

A network namespace for each process, each wired to a router in one more namespace. A cut is an nftables
rule on that router. The host gains one link and one route, and no firewall rule, and deleting the
namespaces removes the rest.

Only reasoned about, not built:

- *A TCP proxy in the lab.* It needs no root, but it acknowledges what it then drops, so the sender's TCP
  never backs off as it would in a real cut. Switches also learn addresses from coordinators, which would
  all have to be rewritten.
- *Firewall rules on the host's loopback.* All processes send from 127.0.0.1, so a rule cannot tell who is
  speaking unless the product binds its outgoing sockets for the lab's sake.

## Addresses from 127.0.0.0/8

Private addresses are the usual choice. But a client that is still retrying after `lab down` would then
follow the default route to whoever has that address. Loopback addresses never leave the machine, and they
make the API local, as it is without isolation. Linux routes them over a link once `route_localnet` is set
there and a longer prefix stands in the local table.

The first try gave the router no address and had it answer by proxy ARP. No packet passed. With an address
on each of its links, used as the gateway, they did.

## Finding processes

Outside tools kill a process and run its `command` again, so remembered pids go stale. Every command
carries `-Dhighwater.lab=DIR -Dhighwater.process=NAME`, and `lab down` looks for that.
