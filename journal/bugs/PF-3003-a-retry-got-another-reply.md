# PF-3003: A retry of a saved change got another reply

**Found by** a model that checked clients' records against the promises, and had not written the code.

**How it showed.** A retry of a list's import named the queries that used the list by then, and a retry of a new rule had its present figures. The test that walks the endpoints then showed the same for a token that was revoked meanwhile. By reading, enrolments, names, members, restores and route decisions had it too.

**Cause.** The log kept a change's outcome, but the API added the present state to it.

**Fix.** `Backend.firstReply` puts such a reply in the log beside the outcome, where the first one stays, before any client sees it. Leaving the fields out would have broken programs, and having the state machine fill each one in would have taken a field and a rule for every endpoint. A token's reply holds its secret, so it stays out of the log, and is made from the token as it was issued.

Three changes were left at first, since they must never be refused for lack of room for a key. The enabling of a token and the end of an upgrade now keep their key and reply if there is room, and go on without if there is none. A certificate's revocation replied with every serial number. Keeping that would cost 200 keys for each of 4,000 revocations, so its reply now names only its own certificate, which never changes.

**Test.** `EveryChangeIsKeyedTest`, which walks those three too.

**Cost.** One more entry in the log for those changes, if they have a key. Submissions, edits and cancels have none. A reply counts as one key for each 250 compressed bytes.
