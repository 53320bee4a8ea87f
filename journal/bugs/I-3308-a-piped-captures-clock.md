# I-3308. A piped capture's clock was hardly checked

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. With the capturing host 900 ms ahead, bursts were listed in the next epoch. With it 20 s behind, all traffic moved by four epochs.

## Cause

Times could be 1,000 ms ahead, and any amount behind.

## Fix

They may be 250 ms ahead. A lag alone proves nothing, since a backlog is read late too, but a backlog ends. So an epoch is settled only once statistics from after its close have been read within 1 s of their time, or 2.5 s if the capture holds them for its driver.

## Test

`RemoteCaptureTest.aCaptureCountsOnlyIfItsHostsClockAgrees`, and `aBacklogIsNotTakenForAWrongClock`.

## Cost

A switch that stays over a second behind its pipe for 28 s is `missing`.
