# C-3013: The Cluster page said that no coordinator answered while two did

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** All three were stopped and two restarted. Those answered with 503.

**Cause.** The console took every 503 for a proxy's. But a coordinator that has just started may not know the token yet, and then refuses even its status.

**Fix.** A reply with a problem's `code` is a coordinator's. The page marks those "not ready", the others "unreachable", and gives the reason.

**Test.** `ConsoleDetailsIT.coordinatorsThatRefuseAreToldFromThoseThatDoNotAnswer`, in which the replies are staged.

**Cost.** None.
