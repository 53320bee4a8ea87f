# Testing XDP, and the gate behind a real capture

A model that had not written the code ran `1d7d16bd` live: one coordinator, and up to six real switches on veth pairs. They shared three cores of a busy machine. **It found no wrong answer.** No real card was tried.

A sender noted each frame's epoch. It sent 13 kinds: IPv4 and IPv6, two and three tags, labels, options, first and later fragments, jumbo frames, and TCP and UDP for Linux to segment.
Every revision's packets and bytes by port were compared with that record, in about 3,900 comparisons. A frame within 12 ms of a close, or one whose sending failed, could count or not.

## What held

| what was done | what the answers said |
| --- | --- |
| The link was detached: in mid-epoch, 50 ms before a close, and while the switch was stopped | `missing` for one or two epochs, and then `ok`. The program was attached again |
| `ethtool -L` from 2 queues to 8, 1 and 4 | `missing` for one epoch each time. One map stayed mapped |
| The card or its peer went down and up. It was down at the start, renamed, made anew, or moved to another namespace and back | `missing` for those epochs |
| Three cards: one with XDP, a bridge, and one that had another switch's program | `ok`. The log said why two had no XDP |
| GRO on and off, and the peer's offloads changed | `ok` |
| Frames of up to 65,042 bytes | exact |
| The MTU fell below the frames | `degraded`, as with the packet ring |
| Four senders overflowed a veth's queues, with the peer in this namespace or another | `degraded`. In two of three cases the interval was exactly from what arrived to what was sent |
| 1.4 million IPv6 SYNs came while the switch was stopped | It counted 798,416, and the bounds allowed for the rest |
| A stop of 36 s | `missing` from two epochs, and in revisions of the others |
| SIGSTOP and then SIGKILL, under 2,000 random frames | Each arrived once and unchanged, and the program was gone |
| A switch's clock 200 ms ahead or behind | `ok`, with 250 ms allowed at each close |
| An ordinary user with the documented capabilities, and 8 MB of locked memory | XDP worked. With only `CAP_NET_RAW` it used the packet ring, and named the other three. `setpriv` stood in for systemd |
| The running switch's file gained a card, and went to `capture://` and back | It was `missing` for one or two epochs each time, and XDP was attached again |
| Empty, repeated and unknown names of cards | refused, with the cause |
| Bursts of 0.3 to 2 million SYNs behind the gate, on an idle network, at up to a million a second | A share and a sum were exact. Two filtered distinct counts were `ok` and true, except beyond their first envelopes |

The first run seemed to lose all untagged IPv4 on the bridge. The sender's checksums were wrong, and `br_netfilter` drops such frames before they enter the bridge's own card. With right checksums they were counted.

## What failed

- [PF-958](../bugs/PF-958-a-healthy-capture-is-always-slow.md): a healthy capture is always shown as `slow`.
- [PF-959](../bugs/PF-959-a-thinned-count-overstates-its-traffic.md): a degraded distinct count gave its `traffic` as 62 times the truth.
- A switch attaches its program before it finds that its state's folder is not writable. It then exits with 1, so systemd would have it attach again at each restart, which may reset a real card.
- The advice on `capture_drops` is to turn GRO off, which gains nothing with XDP.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `PresumptionTest`, the forecast's own test | Yes. It required the forecast that broke promise 5 | What it guarded is that a cold capture keeps up, and `LinkPlansTest` now checks that |
| `PresumptionTest`'s marked test, now in `GatedAnswersTest` | It called methods that are deleted | Stricter, since it checks a merged answer against an exact count. With the forecast and the old price put back, it fails with `degraded` |
| `LinkPlansTest` | No, and its old case has the same limits | Yes. The new case fails with those two put back. They were not tried apart |
| `GateTest` | No | Stricter. IPv4 keeps its 22 bytes, IPv6 is added, and a mark is gone |
| `GatedSwitchTest`, `DropBoundsTest` | No | Only assertions were added |
| `VirtualLink` | No | The same steps, in two methods |
