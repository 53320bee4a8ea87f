# G-312. The form for a rule offered incidents' follow-ups, and changed its choice

**Fixed.** It leaves those out, and keeps the choices that it opened with.

## How it showed

Found by a model that used the console in a browser, as an operator would. While incidents were open, 30 of 33 choices were their follow-ups, and a rule on one vanished with it. If the chosen query ended, the choice silently became `q-1`.

## Cause

The list held every standing query, and was drawn anew at each change. A browser selects the first option when the chosen one goes.

## Fix

A query that has ended meanwhile stays chosen, and the coordinator refuses it by name. The API refuses a rule on a follow-up with a 409. It checks before the log, since a query never changes its owner, so old logs replay as they did.

## Test

`ConsoleClaimsIT.aNewRuleIsNotOfferedAnIncidentsFollowUpsAndKeepsTheQueryThatWasChosen` and `IncidentsTest.aRuleOnAFollowUpIsRefusedSinceItWouldEndWithTheIncident`.
