# Sign-on gives an ordinary token

**Outcome.** A coordinator checks a person with the OpenID Connect provider once, and saves a token of their team that lasts 12 hours.

## The problem

An operator's trial needed 200 tokens, issued by hand. Queries belonged to single people, so one colleague's alert rule blocked another's change.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Take the provider's access tokens on every request | They last minutes, so a wallboard would go dark soon after the provider did. That may be during the very flood that it should show. The state machine also checks each change's token again, and could not check these |
| Trust a proxy's header | It needs a proxy before each coordinator, and does nothing for the command line |
| **Exchange a sign-on for a token** | Roles, quotas, revocation, the audit log and failover all work as they did. A person who leaves keeps access for up to 12 hours, unless their token is revoked |

A team is simply a token's owner. Queries, lists, rules and quotas went by the owner's name already, so teams needed no new state. The token and its audit entries also name the person.

The command line uses the device flow, since operators work over SSH, where a browser cannot reach a port on loopback.

The library is Nimbus's SDK, and not Vert.x's, though the server is Vert.x. Endpoints here block on worker threads, and Nimbus has the device flow and a validator that checks the nonce.
Calls to the provider run on threads of their own, because all requests without a token share one thread with `/metrics`.
A second reader saw that one stranger could occupy all of those, so each address now gets four of the 64.

`SignOnIT` runs both flows against Keycloak, in a real browser. No other provider was tried.
