# Fewer messages

**Outcome.** A switch of `wide` exchanges 19.5 TCP segments with its coordinators in an epoch, where it exchanged 45.4. No message wakes a coordinator's thread.

## The problem

On `wide`, sockets and the `reports` thread took 55% of the coordinators' CPU, and decoding and merging 15%. Only 5 of a switch's messages were frames. The rest were mostly heartbeats:
the home's every 250 ms, a standby's every second, and statuses every 400 ms and 1.5 s.

A minimal TLS server needs 21 to 28 µs for a message on this kind of machine, mostly in the kernel. So the roofline is set by the count. A light switch must send 5 frames, 3 progress messages and its statistics,
and hear 3 tunings, a plan watermark and the seal's acknowledgement. That is 14 messages, or 1.4 CPU-seconds an epoch for 4,000 switches. A standby adds two.

## What each heartbeat was for

| purpose | what does that now |
| --- | --- |
| the switch notices a silent home | Each message says when the next is due. A frame must be acknowledged, and the plan watermark must come |
| acknowledgements and tuning | One answer, 350 ms after a frame or progress. A very busy switch still hears every 250 ms, and a raised sampling level goes to all within 200 ms |
| the home learns of plans, lists and backlogs | A status when one of them changes. Otherwise it rides on a progress message |
| an answer waits only for living switches | That matters only at a close, so every holder is told once, 700 ms before it |
| a standby says that the home is out | It always said that at once |

## Measurements

`lab bench --profile wide --switches 600 --recorded --seed 5`, with three coordinators on one core each. Each row is three epochs of one run, over all three coordinators.
The machine's load was 58 to 82 on 32 cores, and the compilers had not finished. **The counts are exact, but the times show only a direction.**

| | segments in; out | `switches` threads | `reports` thread | its wake-ups |
| --- | ---: | ---: | ---: | ---: |
| before | 11,704; 15,564 | 1,395 ms | 3,139 ms | 9,657 |
| native sockets polled every 4 ms, and collected at the tick (`4b1bc488`) | 11,696; 15,238 | 1,378 ms | 2,759 ms | 3,487 |
| and fewer messages (`1f7aca2a`) | 7,265; 4,424 | 1,010 ms | 2,857 ms | 3,890 |

Polling alone gained nothing that this run can show. With 200 switches at a home, a poll seldom finds more than one message.

## Wrong guesses

- **That sessions had to move to the socket threads.** In a profile of the last row, switches' messages were 14% of the `reports` thread. Two thirds were its 250 ticks a second, which mostly found nothing to do.
  So the thread keeps its state, and does its periodic work every 20 ms unless first answers, a plan or a change of the view are waited for. Decoding stays on the workers, where it cannot delay an acknowledgement.
- **That handshakes made 4,000 played switches take 37 s to connect.** The player slept 8 ms after each.
- **That silence shows every cut.** After a cut in one direction, a switch went on hearing its coordinators, and waited for TCP's backed-off retransmission or for them to drop it after 20 s.
  A test had passed by a second. Now a probe or a frame that is unanswered for 4.5 s ends the connection.

## Cost

- A paused switch shows as connected for up to 3.25 s, not 1.5 s.
- A cancellation reaches an idle switch up to 3.5 s later. A new query still leaves at once, and costs each switch two messages.
- A light switch's tuning is up to 2.3 s old in mid-epoch, not 0.75 s.
- A home may pause for 100 ms less before its switches leave it. `TimeBudgetTest` holds the inequality.
- A frame waits up to 8 ms for the two polls.
