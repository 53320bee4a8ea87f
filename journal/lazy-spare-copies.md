# Copying only what a switch cannot send again

## The problem

A home copied every frame to each standby: 1 GB an epoch on calm `kestrel` with five voters. The closing reports' first copies crossed the links while the merge waited for the same threads.
Nearly all copies were dropped unread a moment later. A profile put them at about 3 ns a byte.

A copy has two uses. After a failure it saves the switch from sending a frame again. And it lets an epoch be revised after both a contributor and its home have died.

## The design

`CopyQueue` holds back what a switch could send again within one window of its pacer: 225 kB, less half of its epoch, since up to that much leaves in the last second.
So an epoch under 150 kB is not copied, and one over 450 kB is copied whole. The size is the larger of this epoch's so far and the last one's. A switch that is new at a home is copied whole.

[Since then](twins-or-lazy-copies.md), a switch that is about to report has nothing copied. At first, everything was copied as soon as a merge began without some enrolled switch, or when the epoch was unanswered after 1 s. While an epoch is held past its deadline, later ones are copied as they come.

| recorded traffic | bytes from switches under 160 kB |
| --- | ---: |
| calm `kestrel` | 33% |
| its storm | 22% |
| `growth`, 542 queries | 100% |

By arithmetic, the ends of the other switches' epochs bring calm `kestrel` to about half.

**A fleet with an absent switch gains nothing:** all its epochs are held, so all are copied, as before. That is the normal state of a large fleet until the switch is retired, and the benchmarks have none unless `--dead-share` is given.

## Options

- **Hold back the first frames, and copy the rest.** That needs no memory of the last epoch, but leaves the closing burst where it was. Not built.
- **Hold back a new switch's frames too.** Its copies then catch up at 1.5 times its rate. That grew the congestion window just before a close, and `FullLinksTest` had healthy coordinators left out.
  The window now also shrinks while it is unused. The two changes were tested only together.
- **Do not copy for a switch that is out of service.** That would keep the gain in a real fleet. But if that switch returns after a site has been lost with its coordinator and its switches, its reports could go into no revision. Not built.
- **Copy everything at 570 ms.** A large merge is then still running, and would share its cores with hundreds of megabytes of copies. Not built.

## Cost

After a failure the light switches send their epoch again, which takes a round trip or two more than decoding a copy. An answer that takes over 1 s shares its last moments with the burst of copies.
The gain in processor time was not measured alone.

## Failures at full size

Single recorded runs on 32 cores, with seed 408117 and the merge's and the switches' improvements too. Both had every switch in every answer.

| `lab bench` | longest wait | the storm without a fault | `ok` | CPU an epoch |
| --- | ---: | --- | ---: | ---: |
| `storm-up --profile kestrel --fault kill-two` | 1,238 ms | 730 to 910 ms | 98.5% | 46 s |
| `storm-tenfold --fault kill-leader` | 959 ms | 630 to 920 ms | 78.7% | 20 s |

About 500 ms of each is the busiest uplinks' last frames.

## When copies are completed, at `ef18d310`

An epoch that must wait for a revision is copied whole, and written to the disk. `RevisionSafeguards` decides when:

| the epoch lacks | its *spare copies* are completed |
| --- | --- |
| a switch that is away or far behind | at the close. If that switch is in service, first answers wait for them until 1 s after the close |
| a switch that is awaited, or its first answers | 1 s after the close, or at the cutoff if a large epoch lacks only its answers |
| only `slow` switches | 3 s after the close |
| only its revision | 10 s after the close |

So a slow switch normally costs no copy and no write. If another switch dies together with its home before the revision, the slow one extends the answer instead.
While the coordinators are short of processors, an aggregator with 4 MB or more of an epoch puts both off. Until the cutoff, no copies are sent during a large epoch's merge, and a backlog's copies wait for its answers.
