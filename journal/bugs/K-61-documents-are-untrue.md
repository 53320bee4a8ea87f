# K-61. Documents are untrue, or contradict each other

**Open.** Some pages promise more than the product keeps, where another of these bugs breaks the promise.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code. [The list of promises](../../lab/promises/PROMISES.md) ends with 19 contradictions. A model that tested the operator's tools found more untrue sentences in the runbook and in `access.md`.

## Cause

Limits were written on the page of the feature that had them, and not where the promise was made.

## Fix

Corrected, where the page was what was wrong:

- The limit of 4,096 entries is a filter's (9). An offer fits with a margin, and holds no room (10). `POST /v1/restore` is told apart from the offline restore (12). `--allow-plain-http` is documented (13). Pseudowires are skipped (16). The figures agree (17).
- The runbook has the command for a new machine's certificate, a snapshot's real age, what a removed coordinator says, and how many aggregators to keep.

The audit log now lists forced starts and offline restores, as its page promised (`SuccessionTest`).

The list of promises no longer names open bugs (18), and the features that were denied are built and documented (19).

Left as they are, since changing the page would weaken a promise:

- Contradictions 1 to 8, 11, 14 and 15, and the ambiguous frames of 16.
- The guarantees ask only for "a majority of the voters", where a rebooted voter must also catch up before it counts (K-54).

The runbook's sentences on which survivor names the newest log, and on a resize losing nothing, were not checked again.

## Test

**There is no marked test,** since no test can tell whether prose is true. Some bugs behind the contradictions have their own, such as [K-57](K-57-fast-link-degrades-sums.md), [K-43](K-43-storms-lack-the-busiest-switches.md) and [PF-7](PF-7-over-2-mbps-on-the-wire.md).
