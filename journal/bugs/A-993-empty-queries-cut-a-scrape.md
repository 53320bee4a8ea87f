# A-993. Empty queries cut another query's keys from scrapes

**Fixed.** A scrape's room is shared by need, and `HighwaterKeysCrowdedOut` fires if it is too small.

## How it showed

Found by a model that tried the product as an operator. One query listed 1,900 customers, and 500 others mostly nothing. A scrape with room for 5,000 keys had 9 of those customers.

## Cause

Each query got an even part of the room, and left the rest only to later queries.

## Fix

The queries with the fewest keys go first. See [Live views](../live-views.md#sharing-a-scrapes-room).

## Test

`CurrentAnswersTest.queriesThatListNothingTakeNoRoomFromOneThatListsMuch`, and a case in `rules.test.yml`.

## Cost

None.
