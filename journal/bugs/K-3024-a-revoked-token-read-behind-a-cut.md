# K-3024: A revoked token read at a coordinator that was cut off

**Found by** a model that read the manual for weakened promises.

**Cause.** A coordinator judged tokens by its own state, however old that was.

**Fix.** That knowledge is now a lease. Once a coordinator is out of touch and its log's time is 50 s old, it gives every token a 503, and sends no early notice on an open stream. It needs no new timer, since each epoch's tick advances the log's time. The cluster's status, the switches and the delivery of certificates stay open, because an operator ends an outage with them. They show no query, key or answer.

Two other ways were weighed. Refusing at once would fail reads in every election. Exempting the first administrator's token would leave the worst leak open.

**Test.** `AccessTest.aRevokedTokenReadsNothingAtACoordinatorThatIsCutOff` fails without it, and `aGoodTokenReadsThroughAShortCutAndSeesTheClustersHealthThroughALongOne` holds the healthy side.

**Cost.** Availability. A node cannot tell a cut from the death of the others, so in an outage of over 50 s nobody can read old answers either.
