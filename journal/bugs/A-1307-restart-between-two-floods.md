# A-1307. A restart of `mitigate` between two short floods on one host can drop its prefix

**Open.** It is what remains of [A-1306](A-1306-host-inside-a-listed-prefix.md). It was found by reading, and the coordinator's half was shown with made-up answers.

A range lists a wide prefix that `mitigate` refuses, and only another rule can list a host in it. Two floods on that host, at most four waits apart, list its /24 twice, as a carpet that moves would. The /24's alert starts with the first flood, and so `mitigate` holds it for approval. But if the host's first alert has ended and `mitigate` has restarted since, or never got that alert, it announces the /24.

A fix could send the prefix as `unsafe_for_routes` if a narrower rule's ended alerts explain it. Those do not record their traffic, which `mitigate` compares.

## Test

`AlertDeliveryTest.aPrefixThatAnEndedHostsAlertExplainsSaysSoItself` is marked as expected to fail.
