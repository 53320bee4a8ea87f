# K-3019: One odd message from a peer ended a coordinator

**Found by** a model that read the record of known risks; another showed it on real processes.

**How it showed.** A heartbeat with an empty switch name ended the coordinator that got it.

**Cause.** `TlsConnection` closed a connection only for a `BadFrameException`. Any other exception left the report thread's task, which ends the process.

**Fix.** Any exception in handling a received message closes that connection, and is counted and logged by `RepeatedFailures`. Exceptions of ticks, and errors, still end the process.

**A second way.** A switch could close its home's links to the other coordinators, by an unknown field nested 98 or 99 deep. Its home parsed that within the limit of 100, kept the field, and passed it on two levels deeper, where the peer refused it. Lowering the parser's limit was tried and had no effect: the lite runtime does not apply it to unknown groups, and cannot discard them.

Now `Messages.parseUpstream` parses a switch's message inside eight empty ones, so the same parser refuses at the door what it would refuse later. Two other ways were only reasoned about. A scan without the schema could take an honest packed list for nested groups. A more patient parser at the peers would not protect those of the last release.

**Test.** `TlsConnectionTest.aMessageThatItsListenerCannotHandleClosesOnlyItsConnection`, and `HostileSwitchTest.anUnknownFieldTooDeepToBePassedOnClosesOnlyItsOwnConnection`, in which the coordinators were parted without the second fix.

**Cost.** A handler that fails midway is no longer followed by a restart. What it had changed by then stays, as it already did after a `BadFrameException`.
