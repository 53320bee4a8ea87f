# K-3014. Wrong answers that were put down to the sender

A model that read the journal listed three sets of answers that had been excused without a record of what was sent.

## pmacct: it was the sender

One run had listed 10,017 packets for 9,960. On busy cores the same scene listed 4,967 for 5,000 and 3,053 for 3,000, in the first and last epochs of a flood of 14 s.

We then recorded each packet's time, and delayed the flood's last 40 by 45 ms:

| epoch of the flood | sent in it | if even from the first packet to the last | listed |
| --- | ---: | ---: | ---: |
| first | 5,000 | 4,970 | 4,971 |
| last | 3,000 | 3,069 | 3,068 |

The flood is one record, which is taken to have flowed evenly, and the switch spread it so to within a packet. A late last burst stretches it. The scene's truth assumes a punctual sender.

## The other two were not run again

The six sFlow answers [were reproduced earlier](../runs/inputs-after-the-stated-facts.md#six-wrong-answers-with-gaps-in-sflows-sample-numbers) by delaying the sender, and in 24 traced epochs the switch counted exactly what was sent.
The one flagged answer at full size was not kept, so it cannot be recounted. [Others that the same check flagged](../recorded-loads.md) were right by an exact count.
