# C-3011: Follow-up cards stopped at a spike, and still said "ok"

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** After a spike, the cards showed that answer for over 95 s.

**Cause.** A card kept its last answer for as long as newer ones had under a quarter of its traffic, to bridge a flood's pauses. It could not tell a pause from a return to normal.

**Fix.** That rule is deleted, and a card shows the current answer. The query's own page has the earlier ones.

**Test.** `ConsoleDetailsIT.aFollowUpCardGoesOnAfterASpike`.

**Cost.** In a flood's pause, the cards show the pause.
