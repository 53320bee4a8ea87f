# Upgrades, renewals and new routers, without going blind

**Outcome.** A cluster writes one wire version, which is in its log. Certificates are renewed for the same key, and the coordinators deliver them. A switch process follows its files.

## The problem

In an operator's trial, an upgrade made 11 epochs `no_data`, because a node refused any other wire version. Renewing one of four routers' certificates cost all four three epochs, since their process had to restart. Three different builds all printed `0.1.0`.

## Upgrades

| option | verdict |
| --- | --- |
| Each connection agrees on a version, and uses it | Not enough. A new switch's frame goes to a new home, which copies it to an old standby. A new leader's command is applied by an old follower |
| Translate at the home | It puts a second decoder on the hot path, and does nothing for the log |
| **One version for the cluster, raised by a command,** as CockroachDB and Kafka do | Chosen. The handshake gives only a ceiling, by which an outdated switch is refused |

Only the last was built: the others fail on paper.

The check before `finalize` is not atomic with its commit, and need not be. A switch that goes back in between is refused and `missing`, and a coordinator stops.
It stops by halting, as in a crash. An exception would have been simpler, but the log's supervisor takes a snapshot that will not load for a damaged one, and sets the disk aside.

A node's version reaches the simulated logic through a setter that the simulation never calls. Read from a constant, its length would have changed the sizes of messages, and so every seeded run, with every commit.
It is a file beside the jars, and no resource in one, since a resource that changes makes Maven recompile all modules after it.

This release speaks only version 7, so no feature waits for `finalize` yet. `RollingChangesIT` therefore compiles a next release, whose statuses this one would hang up on.

## Renewals

| option | verdict |
| --- | --- |
| Coordinators sign | The authority's key would be on three servers, and one theft would need a new authority. Existing authorities have a path length of 0, so they can have no intermediate |
| Rotate the files, and copy them | Needs the operator's own tooling for 4,000 keys. It works, now without a restart |
| **Sign the presented certificate again, where the authority's key is** | Chosen. No secret travels, and the node checks what it gets |

Keeping the key has a trap: revoking last year's serial number would leave the thief this year's certificate, which is public. Keeping the serial number too would fix that, but Firefox refuses two certificates with one.
An extension under the UUID arc was the next idea, but Go's parser rejects such long arcs, and Prometheus scrapes these certificates. Neither was tried. So a renewal's serial number contains the first (`Serials`).

A node saves its renewal over the configured file. A copy in the data directory would have needed no write access to `/etc/highwater`, but a coordinator that returns with an empty disk in its second year would then have only an expired certificate.
The directory's sticky bit keeps the service from replacing its configuration.

## Following the files

A switch looks at its files once a second, and needs no signal. Half of a list of routers is a valid list, so it waits until the file has stood still between two looks.
A router whose source has changed starts again, alone. If its new source cannot be opened, the old one is opened again.

## Trials

Once each, on two cores of a busy machine unless said.

- `RollingChangesIT` with 200 routers, on eight cores of its own at a load of 27: 80 answers, all `ok` and with exact totals, and the longest wait was 166 ms. Each router replays only a record a second, and two queries stand.
- `RollingChangesIT`, with 12 routers that replay a trace: 136 answers, all `ok` and exact, and the longest wait was 729 ms. An earlier run was lost when the machine ran out of memory.
- The package was installed with `apt-get` in a bare Debian 12 with no Java. The deploy guide's rehearsal gave an answer from a capture, and the service's user saved its renewals. systemd only verified the units, and did not run them.
- `fleet apply` took 32 s for 4,000 new routers on 20 collectors, and 8 s with nothing to change. The package has 128 MB with its runtime, and the archive 174 MB without.

## Changes to tests

- `AccessTest` expects 404 from the three requests of sign-on, where no provider is configured. A second reader found that as strict.
- CI failed `ChaosIT`'s attacker and `SwitchPortIT`, whose client did not know the message in which a coordinator says why it hangs up. It now skips that message, and still counts as refused only once the connection ends. A second reader found that as strict too.
