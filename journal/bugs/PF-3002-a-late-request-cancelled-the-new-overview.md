# PF-3002: A repeated `DELETE /v1/overview` cancelled queries that were made later

**Found by** a model that checked clients' records against the promises, and had not written the code.

**How it showed.** The overview was turned off and on again. A late copy of the first request, with its key and an old stamp, got 200 and cancelled all six new queries.

**Cause.** `Overview` sent one cancel or submission for each panel, with neither the request's key nor a stamp.

**Fix.** Each request is one command, `turn_overview_on` or `turn_overview_off`, with the key and the subject `overview`. The state machine decides which queries are cancelled. Turning on names the queries that stood when it was assessed, since a coordinator sends a superseded command again by itself, and would otherwise leave the overview half on.

**Test.** `EveryChangeIsKeyedTest` repeats a change at each endpoint after later ones, and fails if `Endpoints` gains a change that it does not name. It names, but does not walk, the route decisions, the seal, the restores, the upgrade, sign-on, revocations and enabling a token.

**Cost.** The commands are of wire version 10, so both requests get 409 until an upgrade is finalized. A plain submission of the same panel can no longer come between two panels.
