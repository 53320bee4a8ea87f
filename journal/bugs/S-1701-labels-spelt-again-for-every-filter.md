# S-1701. One owner's filter on a long list stalled admission and the switches

**Fixed.** A list spells its labels once.

## How it showed

`FuzzIT` failed now and then since `e59de312`, and took up to 530 s. With a third of its five cores' time taken away, another owner's answer lacked two switches of three.
For 95 s, all three coordinators spent a whole core each on pricing. Each switch stood still for about 2 s at every change of the plan, without the optimising compiler.

## Cause

A filter named a label that a list of 100,000 long labels lacked. To find labels that look the same, every lookup decoded all of them twice, and ran two regular expressions and the normaliser on each.
Admission looks labels up for every filter and every sample, and a switch for every plan. That was 98% of admission's profile, and 92% of the switches'.

## Fix

At its first lookup, `PrefixList` keeps a hash of each label's visible text. A lookup then compares numbers, and decodes only as far as the last label whose hash matches. `VisibleText` is one loop.

## Test

`PrefixListTest.lookingForALabelDoesNotSpellAllTheOthersAgain`. In `FuzzIT`, the 95 s are gone, and the run's processor time fell from 441 s to 270, in one run each.

## Cost

Four bytes for each label of a list that some filter reads by label. The first lookup in each version still spells every label, which took such a switch about 0.5 s.
