# K-61. Documents were untrue, or contradicted each other

**Fixed,** in the documents only. The product still breaks some promises, and each such gap is an open bug with a line in the README.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code. [Its review](../runs/review-of-the-documents.md#contradictions) has 19 contradictions. A model that tested the operator's tools found more untrue sentences in the runbook and in `access.md`.

## Cause

Limits were written on the page of the feature that had them, as if they were meant. After a failing run, the promise sometimes gained an exception.

## Fix

The promise stays, and a page that describes a shortfall names its bug. A first attempt left twelve contradictions alone, since it saw no way but to weaken the promise.

| contradiction | what became of it |
| --- | --- |
| 1, inside the envelope | The guarantees have the one exception that was specified. The rest are [Q-7](Q-7-too-many-keys-inside-the-envelope.md), [Q-8](Q-8-other-shape-inside-the-envelope.md), [Q-9](Q-9-fallen-traffic-is-degraded.md), [K-12](K-12-other-ways-to-degrade-inside.md), [S-102](S-102-small-packets-inside-envelopes.md) and [W-2](W-2-window-degraded-inside-its-envelope.md) |
| 2, revision 0 | The last resort and deferred switches are [R-10](R-10-cold-switches-starve-coordinators.md). A router without a matching sample may have missed traffic, so we read it as the specified case of a switch that could know of a gap, and is `missing`. The guarantees lacked that clause |
| 3, full disks and resizing | [L-110](L-110-revisions-wait-too-long.md) fixed the time limit. The limit of room is [K-55](K-55-send-buffer-overflows.md), whose line now says so |
| 4, round trips | [K-16](K-16-time-budgets-exceeded.md), whose line had left that part out |
| 5, 2 Mbps | [PF-7](PF-7-over-2-mbps-on-the-wire.md) is fixed |
| 6, counters | The page was unclear. Pairs that are being sorted count. The lists of one batch are part of the fixed input buffer, and `CounterAuditTest` limits them |
| 7, delta | [K-302](K-302-tiny-delta-is-nominal.md) |
| 8, ordinary routers | Those with whole seconds contribute. The rest are [K-45](K-45-healthy-exporters-missing.md), [I-17](I-17-softflowd-on-a-quiet-link.md) and their neighbours in the README |
| 11, revocation | A node refuses a certificate once it has heard, as P68 says. Envelopes that stay raised are [K-7](K-7-stolen-switch-key.md) |
| 14, every alert | [K-301](K-301-alerts-expire-undelivered.md) |
| 15, routes | The page was unclear. A route matches what was counted by the version that last listed its key (`TrafficNotes`) |
| 16, traces | Pseudowires are skipped. A frame that may be IP is not known to be another kind, so skipping it could give a wrong `ok` answer |
| 9, 10, 12, 13, 17 | The pages were wrong, and are corrected |
| 18, 19 | The list of promises names no open bugs, and the features are built |

These exceptions left the guarantees:

- A switch that is behind is not awaited ([K-43](K-43-storms-lack-the-busiest-switches.md)).
- A switch's buffer lasts ten seconds ([K-55](K-55-send-buffer-overflows.md)), and it catches up slowly ([K-17](K-17-eased-tests.md)).
- A pair can count twice after a revocation ([PF-18](PF-18-cut-off-switch-loses-the-secret.md)).
- A retry has only the same outcome, not the same reply ([K-217](K-217-repeated-refusal-differs.md)).
- Limit A of recovery covered a loss beside a later disk that still exists ([L-25](L-25-removed-voters-revive-an-old-log.md)).

A switch that runs twice is not healthy, so its handling moved to the page on the report path.

The runbook has the command for a new machine's certificate, a snapshot's real age, what a removed coordinator says, and how many aggregators to keep. It says that only a voter which has rebooted names the newest log ([O-101](O-101-forced-start-from-an-older-log.md)); that step follows from `RollCall`, and was not run.
The code was changed to fit three sentences: the audit log lists forced starts and offline restores (`SuccessionTest`), `status` reports a voter that is out of the log, and a switch takes up a rotated key without a restart.

## Test

No test can tell whether prose is true. The sentences above were checked against the code or the bug's record. The other pages were read, but not every sentence was traced to the code.

## Cost

The README lists three more bugs.
