# A route is announced only while its speaker confirms it

**Outcome.** The leader asks each `highwater mitigate` that has announced routes what GoBGP holds, two seconds after each reply. A route that is not in the reply is `unconfirmed`. A decision can name the version of the routes that its operator saw.

## The problem

A model that tried the console stopped `mitigate` 19 s after approving a route. The report said that the route had stood for 11 minutes ([G-302](bugs/G-302-announced-after-mitigate-stopped.md)).
In the same trial an open Approve dialog turned into Withdraw ([G-301](bugs/G-301-approve-turns-into-withdraw.md)). Both screens showed an old fact as a present one.

## Who confirms a route

Only the last option was built. The others were reasoned about.

| option | verdict |
| --- | --- |
| End a route's state when a delivery fails | The next delivery is a renewal, up to 60 s away. Renewals are also held back while answers are old, so silence would prove nothing |
| Renew every epoch | A renewal extends a lease, so it must wait for recent answers, and a check must not. It would also tie the check to the most intricate code in alerting |
| `mitigate` reports to the cluster | It would need a token and the coordinators' addresses, and a process that is killed reports nothing. The cluster would need a timer anyway |
| **The leader asks, apart from deliveries** | It needs no new secret or setting, and changes no route. It also notices a `gobgpd` that has restarted, or a route that somebody deleted there |

The state is called `unconfirmed`, and not withdrawn. A `mitigate` that is merely cut off keeps its routes for up to five minutes, and the cluster cannot tell that from one that has stopped.

Two races shaped `RouteWatch`. A reply says nothing about a route that was announced after its question, so each question remembers the routes that it was about.
And `mitigate` answers on the one thread that obeys alerts, so a reply cannot see a withdrawal that the coordinator has not been told of. The price is that an alert may wait for one check, which runs `gobgp` once for each route.

Only a change of state goes through the log. By the timers, a stopped `mitigate` shows after about 2 s, and one that hangs after about 12 s.

## What a decision expects

My first plan was for a request to name the state, such as `awaiting_approval`. That misses a colleague's withdrawal which is saved but not yet obeyed, and an edit that changes the routes under the same state.
So a mitigation has a `version`, a digest of its state, routes, decision and traffic. A request whose version is old gets a 409, unless the same decision is in force, since a retry must succeed.
Two coordinators could each pass that check in the same millisecond, so the log also refuses a decision if an opposite one that its sender had not seen is in force.

## Size

The check added 213 lines to the coordinator and `mitigate`, and removed 26. The version added 47 and removed 7.
