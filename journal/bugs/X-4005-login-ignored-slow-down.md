# X-4005: `login` failed when a provider said `slow_down` with status 429

**Found by** a model that compared our assumptions with other programs' documents. Against a mock, `login` polled about 40 times in 15 s and gave up.

**Cause.** The coordinator took any 429 for an outage, and replied 503. The client repeats a 503 at once, and each repeat reached the provider.

**Fix.** The coordinator reads a 429's error first. `login` makes one attempt an interval, and after a failure waits 5 s longer and asks the next coordinator.

**Test.** `ProviderTest.aRequestToSlowDownIsUnderstoodWithStatus429` and `LoginTest` fail without it.

**Cost.** If a coordinator dies during a sign-on, the sign-on takes 10 s longer.
