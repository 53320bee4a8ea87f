# The roster: deciding once which absent switches are awaited

## The problem

Three classes each inferred from past answers whether a switch that an answer lacks would still report, and how much it carried. `RevisionFollower` went by how late recent revisions had been,
`CurrentAnswers` by their times of publication, and `WholeNetworkShare` by totals, helped by each coordinator's own memory of statistics (`PeakTraffic`). About twenty `A-` bugs were in those guesses, and several came from the fix before.
The last was [a flood that was in eight `ok` answers and never fired](bugs/A-991-second-flood-never-fires.md).

## The design

At each tick the leader's `RosterKeeper` looks at every switch's connection and statistics, and at which switches revisions have added since the last tick. It puts what has changed in the log.
`SwitchRoster` keeps each switch's state (prompt, late, gone or out of service) and its bytes and packets in one epoch.

| question | options | choice, and why |
| --- | --- | --- |
| Whose traffic is logged? | Only that of absent switches; everyone's in every tick; everyone's when it changes | When it changes. Logging only absent ones makes a share wait for the tick after a switch dies, and makes the leader read every query's answers, since a switch can be missing from one query alone. Everyone's in every tick is about 2 MB an epoch at 100,000 switches |
| What is a change? | A tenth either way; a tenth up and a half down | The second for a prompt switch, since too high a figure only delays an alert, and is corrected once the switch is absent. Changes below a twentieth of an average switch are ignored. In the test with 100,000 switches and noise of ±4%, a calm tick's roster takes 2 bytes. Noisy fleets are measured below |
| Which roster judges an answer? | The present one; the one at its place in the stream; the one for its epoch | By epoch. A change holds from the first epoch without an answer, so two leaders agree, and no reader needs a position |
| What is late? | A stated export delay; being in revisions | Either. The first is known before any revision comes, and the second covers a slow link or clock |
| When does a state change? | At once; at the second tick that agrees | At the second, or a failover would move every live view forward and back. A switch that becomes late again is awaited only from then on, so `latest` stands still and does not go back |
| How are five minutes counted? | In epochs; in ticks at which some switch reports | In ticks. An outage then counts for nothing, with no rule of its own |

A rule still remembers who contributed to its previous final answer. That says whether a switch takes part in *this query*, which the roster cannot know.

## What went wrong on the way

- The first version called every unheard switch out of service at the first tick. After an upgrade no switch has reconnected by then, so a busy one would have counted as nothing. It now waits until some switch reports, and starts from the saved statistics.
- A switch that was first named as gone got 58 epochs and not 60. `aQueryThatBeganWithoutTheBusiestSwitchRaisesNoBystander` caught that.
- The set of switches that revisions have added was left out of snapshots, since it decides no command. `ReplicasAgreeTest` refused that, and it is saved.

## Gains and costs

What each change gained is in [Shares of the whole network](shares-of-the-whole-network.md) and [Live views](live-views.md).

A design review expected this to remove 550 lines. It did not. `PeakTraffic` (98 lines) and `KeyRises` (70) are gone, and `CurrentAnswers`, `RevisionFollower` and their helpers lost about 220.
But the roster takes 400 with its messages, and `WholeNetworkShare` is as long as before, since the rule for moved traffic took the place of the guesses from totals. The gain is one owner, and the same verdict on every leader.

The state keeps up to 16 entries of about 25 bytes for each switch. The leader's review passes over all switches a few times a tick.

A tester ran the real classes over 4,000 switches, whose traffic falls with the square root of their rank and is multiplied in each epoch by log-normal noise. These are means of 100 ticks in one run, in the thread's own processor time on a busy machine.

| deviation of the logarithm | switches named in a tick | bytes in a tick | review | apply | snapshot |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0.05 | 4 | 94 | 2.9 ms | 0.1 ms | 0.16 MB |
| 0.2 | 524 | 11,219 | 6.9 ms | 1.5 ms | 1.4 MB |
| 0.5 | 2,318 | 49,704 | 5.9 ms | 4.9 ms | 1.4 MB |
| 1 | 3,064 | 65,597 | 6.0 ms | 6.9 ms | 1.4 MB |
| 3 | 1,882 | 41,125 | 6.4 ms | 4.3 ms | 1.4 MB |

The worst is 13 kB/s of log and 0.3% of a core, so nothing was changed.

The tester also looked for code that the roster has made needless, and found none to delete. No method or field of it is unread. `awaits_exports` and `absent` in a rule keep old logs replaying alike.
`AlertTracker` counts its own five minutes because a switch can be absent from one query, or connected with a failed input, without ever going out of service.
