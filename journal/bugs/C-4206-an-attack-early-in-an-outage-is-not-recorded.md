# C-4206. An attack early in a long outage is in no incident and no scrape

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

The coordinator was down for 8 minutes, and three floods came in the first. Their answers were published afterwards, and the webhook heard of each. None got an incident, and no scrape had them. It showed in 3 runs of 3, at a load average of about 80, and not after two minutes.

The incidents' half is a race: of two outages of 7.5 minutes, one lost them and one did not.

## Cause

Incidents learn of alerts only from a rule's progress, which forgets one 64 epochs after its end (`AlertTracker.forgetOldestEnded`). A backlog can pass through that before the recorder has read its epochs. A scrape reads only the newest 64 epochs (`RecentKeys.MAX_EPOCHS`), which is meant, though no page says so.

## Fix

An ended alert's age counts from when the answer that resolved it was published, so it outlasts the backlog. A new leader looks back to every epoch that was written in the last five minutes. A scrape reads all epochs that were published in its minute.

A rule still remembers only 202 ended alerts. By reading, a backlog in which more end between two polls of the recorder can leave the oldest without incidents.

## Test

`RecordedAttacksTest.anAttackEarlyInAnOutageOfEightMinutesIsRecorded`, `anAttackEarlyInABacklogIsRecordedByALeaderThatBeginsAfterIt` and `CurrentAnswersTest.aFloodAtTheStartOfALongBacklogIsInTheScrape`. The tester's script and its control pass on real processes.

## Cost

The first scrape after a backlog reads each of its answers once. That is less work than publishing them was, but it was not timed at full size.
