# C-104. Signing out held for only one coordinator's address

After you signed out of the console at one coordinator's address, a tab that you had signed in at another's stayed signed in.

## How it showed

Found by a model that tried the console in a browser and had not written it. It also saw that revoking one tab's token signed out a tab that had another.

## Cause

A browser keeps storage and broadcast channels apart by origin. For the second part, a 401 was handled as a sign-out, which also removes the remembered token.

## Fix

The second part is fixed: a refusal drops only the refused token.

Three ways to mend the first were considered, and none was built. Revoking the token would also end its use in scripts. Hidden frames need `frame-ancestors` opened, and get partitioned storage across sites. A chain of redirects stops at a coordinator that is down.

A pop-up that visits each address cannot reach the storage of a coordinator that is down either.

What was built is a count of sign-outs on the token, which was first passed over because the cluster cannot tell browsers apart. A sign-out raises it, on all of a person's tokens. A console notes the count when it signs in, finds it in each status, and leaves when it has risen. That reaches sleeping tabs, and the address of a dead coordinator. Counting by the client's address would spare other browsers, but would miss a laptop that has moved.

## Test

`ConsoleAccessIT.signingOutAtOneCoordinatorSignsOutAtTheOthers`, which now also asks that an open tab leaves by itself, and `AccessTest.aSignOutIsCountedForItsTokenAloneWhichStaysValid`. `aRefusedTokenSignsOutNoTabThatHasAnother` covers the second part.

## Cost

Signing out now means everywhere, so a wall display that shares a person's token is signed out with them. Without a majority, or during an upgrade, a sign-out holds only at its own address, and the page says so.
