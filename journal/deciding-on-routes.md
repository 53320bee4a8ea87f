# Approving and withdrawing routes

`mitigate` could only announce everything or nothing, and one route could not be withdrawn alone. Only the last of these designs was built.

1. *Commands to `mitigate`'s own port.* Every operator would need its secret and a way to that server. A restart would forget a withdrawal, and the next renewal would blackhole the customer again.
2. *The same, with a file of decisions.* That is a second store to back up, with no audit and nothing for the console.
3. *A decision goes through the log,* and rides on the alert as an annotation. `mitigate` stays without state, and its reply says what it did, which the incident records.

The price is that a withdrawal needs a majority. Without one, the leases lapse within five minutes, and stopping `mitigate` withdraws everything.
A decision ends with its alert. A lasting exception belongs in `--allow`.

`--await-approval` is off by default, since the attack gets through until somebody is awake. A rate limit is an option of the process and not of each decision, because a speaker holds one Flowspec rule for each match.
`IncidentsIT` approves, limits and withdraws at a real GoBGP, through a failover.
