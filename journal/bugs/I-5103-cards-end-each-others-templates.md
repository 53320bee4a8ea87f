# I-5103. Two line cards' boots ended each other's templates for ever

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. Two cards in one domain stated their own boots, and two templates came 3 s apart. Nothing was lost, but the router was `missing` through 12 rounds of templates. `eb42b7bc` counted it.

## Cause

It came with the fix of [I-4608](I-4608-a-later-boot-kept-its-templates.md). While one template was unknown, each message with its records passed for a gap. So the other card's boot always followed a gap, was taken for a restart, and replaced the first card's.

## Fix

After an unread message, only a step that the message could not have filled is a gap. And `StatedBoots` keeps the last 64 boots, so that a return to one is no restart.

By reasoning, neither is enough alone. With only the first, real losses renew the loop. With only the second, each card costs a round of templates, which can be half an hour.

## Test

`RouterSamplersTest.cardsWithTheirOwnBootsDoNotEndEachOthersTemplates` failed before the fix, with two cards, with eight, and with losses. `aRestartAmongUnreadMessagesStillEndsTheTemplates` guards the earlier fix.

## Cost

A scan of a router's boots for each set that states one. It was not timed.
A restart passes for a clock that was set if it follows an unread message and its first number is at most a message's length ahead. Nor is a new run noticed by a boot within 2 s of an earlier one. A card whose boot first comes just after a real loss still costs one round of templates ([I-5107](I-5107-a-clocks-step-beside-a-loss.md)).
