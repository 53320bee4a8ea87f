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
A second reader saw that one stranger could occupy all of those, so each address got four of 64. That turned a team behind one proxy away ([G-103](bugs/G-103-sign-ons-from-one-address.md)), so it now gets 64 of 1,024.

`SignOnIT` runs both flows against Keycloak, in a real browser. No other provider was tried.

## Who a person is

At first a person was their `preferred_username` or `email`. OpenID Connect Core (5.7) promises only that issuer and subject are unique together, and some providers let people choose their names.
I expected a migration of what people own, and none was needed: queries, lists and rules belong to teams, whose groups the provider gives at each sign-on.
The name decided two things. Namesakes shared the limit of 100 tokens, so one could lock the other out, and the audit log could not tell them apart. Both now use `person_id`. Older tokens have none, keep working, and count against nobody until they expire.

A provider may give a scope's claims only at UserInfo (Core 5.4). Asking it at every sign-on would add a request that can fail, so it is asked only if the ID token lacks a name or the groups. Its subject must be the ID token's, and the signed claims win. If only the name is lacking, a failure there does not stop the sign-on ([G-323](bugs/G-323-sign-on-fails-with-userinfo.md)).
The client's secret was always sent as Basic. It is now sent in the body if the provider lists only that, and a provider that lists neither gets a clear error.
