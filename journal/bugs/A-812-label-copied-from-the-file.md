# A-812. A label copied from its own file matched nothing

**Fixed.** A filter's label that the list lacks means those that look the same.

## How it showed

Found by a model that tested the clients and had not written them. The list's file and the query both had `Acme Inc` with a no-break space. `!= 'Acme Inc'` listed Acme's host, and GoBGP got its blackhole.

## Cause

Since A-109 and A-306, `lists import` normalizes labels. Nothing did so for a filter, or for `history --key`.

## Fix

`PrefixList.spellingsOf` resolves a label against each version of the list, for the switches, for admission and for the bounds on outdated reports. The exact spelling wins, so a stored list that has both keeps them apart.

Normalizing filters when they are saved was rejected. It would miss lists that were saved through the API, and a stored query would still lose its label at the next import.

`history --key` follows the same rule. It also showed a mistyped label as never listed, and now fails if neither the list nor an answer has it.

## Test

`ClassifierTest.aLabelThatTheListLacksMeansThoseThatLookAlike`, `OutdatedReportsTest.anOlderListIsJudgedByWhatTheFiltersLabelMeantInIt` and `ReadingAnswersTest`.

## Cost

One or two more passes over a list's labels when a filter is compiled. `history --key` reads the list. The API's `key` parameter still takes a label as answers spell it.
