# K-3019: One odd message from a peer ended a coordinator

**Found by** a model that read the record of known risks; another showed it on real processes.

**How it showed.** A heartbeat with an empty switch name ended the coordinator that got it.

**Cause.** `TlsConnection` closed a connection only for a `BadFrameException`. Any other exception left the report thread's task, which ends the process.

**Fix.** Any exception in handling a received message closes that connection, and is counted and logged by `RepeatedFailures`. Exceptions of ticks, and errors, still end the process.

A switch can still close its home's links to the other coordinators, by an unknown field that is nested 99 deep. Lowering the parser's limit was tried and had no effect: the lite runtime does not apply it to unknown groups, and cannot discard them.

**Test.** `TlsConnectionTest.aMessageThatItsListenerCannotHandleClosesOnlyItsConnection`.

**Cost.** A handler that fails midway is no longer followed by a restart. What it had changed by then stays, as it already did after a `BadFrameException`.
