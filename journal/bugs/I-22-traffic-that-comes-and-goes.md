# I-22. sFlow traffic that comes and goes keeps a healthy switch `missing`

**Open.** Where all of an sFlow agent's traffic stops and starts every few seconds, its switch is `missing` from about one epoch in twenty, or from most if the agent is silent meanwhile, as pmacct is. No answer is wrong.

## How it showed

Traffic was on or off for 2 s on average, with 200 samples a second while on. The real pmacct, set up as the how-to says, was `missing` from 17 of 19 epochs, and from 16 in a second run.
A model of an agent that also sends counters every second, as the routers' guide has it, was `missing` from 21 of 440.

## Cause

A silence in a busy stream of samples is taken for a stall ([I-7](I-7-exporter-stalls.md)). The real pmacct, paused for a second, loses packets, counts none, and sends no backlog. Its datagrams are then like those of traffic that stopped for a second, and believing them gave wrong answers.

## Fix

With 100 packets a second in the background, pmacct was still `missing` from 15 of 19 epochs. That was a fault in the fix of [I-19](I-19-samples-have-no-time.md), and it is now in all 19.

Nothing has been changed for a link that falls wholly silent. Putting the silence in the bound would not help, since over 150 lost samples leave the switch out too.
What is left to try is to inspect a local pmacct, as a local tcpdump is, and a setting by which an operator promises that a router counts all that it drops.

## Test

`ExportGapsTest.anAgentThatPollsItsCountersIsInEveryEpochOfTrafficThatComesAndGoes` is marked as expected to fail.

## Cost

None.
