# C-104. Signing out holds for only one coordinator's address

**Open.** After you sign out of the console at one coordinator's address, a tab that you signed in at another's stays signed in.

## How it showed

Found by a model that tried the console in a browser and had not written it. It also saw that revoking one tab's token signed out a tab that had another.

## Cause

A browser keeps storage and broadcast channels apart by origin. For the second part, a 401 was handled as a sign-out, which also removes the remembered token.

## Fix

The second part is fixed: a refusal drops only the refused token.

Three ways to mend the first were considered, and none was built. Revoking the token would also end its use in scripts. Hidden frames need `frame-ancestors` opened, and get partitioned storage across sites. A chain of redirects stops at a coordinator that is down. It needs sessions that the cluster keeps, apart from tokens. Until then the manual says to sign out at each address.

Two more were considered later, and not built. A pop-up that visits each address has their real storage, but cannot reach that of a coordinator that is down. A count of sign-outs on the token reaches every address, but the cluster cannot tell browsers apart, so one colleague would sign out a wall display that shares the token.

## Test

`ConsoleAccessIT.signingOutAtOneCoordinatorSignsOutAtTheOthers` is expected to fail. `aRefusedTokenSignsOutNoTabThatHasAnother` covers the second part.

## Cost

None.
