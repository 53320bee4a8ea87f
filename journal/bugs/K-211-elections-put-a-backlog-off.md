# K-211. Each election puts an outage's backlog off

**Fixed.**

## How it showed

Found by a model that read what the journal admitted, in [a check of the promises](../runs/promises-after-the-redesigns.md). On starved cores with repeated elections, an outage's epochs were published 100 s after the majority's return, and windows had no answers meanwhile.

## Cause

An overdue epoch that lacks a live switch waited for 2 s without a stall, so that switches could come back. While stalls came more often than that, it was never merged.

## Fix

The wait ends after 7 s of service in all, however that is broken up (`FirstMergeTiming`). A switch that comes later still is in a revision.

This cause was found in the simulation, and the run on starved cores was not repeated. The time that starved cores need for the merges themselves is [K-36](K-36-backlog-takes-long.md).

## Test

`OutagesTest.aBacklogIsAnsweredThoughElectionsKeepComing` stalls all coordinators every 1.9 s. Without the fix, the outage's epochs stay unpublished.

## Cost

Amid such stalls, an overdue revision 0 may have fewer contributors.
