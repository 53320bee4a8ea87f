# A-107. With one switch out of service, `latest` and Prometheus went back in time

**Fixed.** A switch that was only paused holds no answer back. It was also found as PF-103.

## How it showed

Found by a model that tested the clients and had not written them. Another switch was paused for 25 s. `latest` went back by five epochs, and Prometheus never saw 4 of 15 floods.

## Cause

Unless an answer lacked nobody, every answer was held back by the slowest recent revision.

## Fix

As for [A-106](A-106-scrape-lacks-a-router.md). A paused switch is on time for the first close after its revisions, so it is never awaited.

## Test

`CurrentAnswersTest.aPauseBesideASwitchThatIsOutOfServiceSendsNothingBackInTime`. Both cases were run again on real processes, and passed.

## Cost

`latest` still steps back once, when a router's first revision shows that it is steadily late.
