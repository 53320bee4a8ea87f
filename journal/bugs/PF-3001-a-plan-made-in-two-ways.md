# PF-3001: A window by labels' limits lacked a label that was far above its limit

**Found by** a model that checked clients' records against the promises, and had not written the code.

**How it showed.** A list's new version was acknowledged, and began a few epochs later. A windowed query by label was submitted in between. The new version dropped the label with the lowest limit, and the answers omitted it while the window still held 150 MB of it, and said `ok`.

**Cause.** `QueryState.submit` made its own `Plan` from the old plan's lists. Only `setPlan` works out the former limits that windows need. A replica that loaded a snapshot therefore also had another plan under the same version.

**Fix.** `setPlan` is the only place that makes a plan. A batch's draft now copies the lists' state, since it reads it on another thread. `replan` was not used: it changes the lists' state, and walks every cancelled query for each submission.

**Test.** `DepartedLabelsTest.aQueryThatBeginsBeforeASavedVersionDoesOwesItsDepartingLabelsTheirLimits`, which also compares the plan after a snapshot.

**Cost.** One more pass over the plan's queries for each submission, beside the copy that it already made.
