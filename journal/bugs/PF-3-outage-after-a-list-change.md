# PF-3. An outage just after a list's change left its queries without data

**Open.** Each replacement of a list has a moment, before its reply, in which its first epoch is on its way to the switches. If every coordinator that knows it fails just then, the list's queries lack those switches until the outage ends.

## How it showed

Found by an independent review of the promises, from outside and under faults, at `71beb445`.

All coordinators were paused 0 to 300 ms after a list was replaced. In one run two were down for six minutes, and 71 epochs in a row were `no_data`.
The window was as long as the list took to send, which is up to 32 s for 4,000 switches.

## Cause

A version's first epoch was fixed when it was saved, whether or not any switch got it.

## Fix

A new version is [pending](../../docs/protocol.md#the-plan) until the switches have its content, and the one before stays in force. A second command then fixes its first epoch, which leaves for the switches at once.
The reply waits until they have confirmed that too. As before, only switches whose seals name an answer's version are in it.
At first a change dropped the pending version before it. A list that changed faster than it was sent then stayed at its old version, though every change was acknowledged. Pending versions now wait in order, and one is dropped only for another of the same epoch, as before the fix.

What remains is one commit and one message, whatever the list's size. It is always before the reply, since [PF-13](PF-13-reply-names-an-epoch-that-moves.md) was fixed.

**No exchange of messages can close it, while a switch measures an epoch by one version.** Take two switches, which hear only from coordinators, and a run in which both change versions at some epoch.
Let the coordinators fail for good before the change was asked for, and both switches keep the old version. Now move that failure later, one delivered message at a time. Each step changes what only one switch has heard.
So at the first step where either has the new version in that epoch, the other still has the old. An answer is by one version, and lacks one of them. More rounds only move that step.
Choosing the version afterwards, by what most switches did, would lose the fewer of them, but would still lose some.

**The fix that is left is to measure by both versions.** A prototype of about 50 lines passed the marked test, and was not kept.
Each of a list's measurements had two ids, and an epoch used the one that the parity of the list's version number chose. A switch that held a pending version also measured by it, under the other id, and named both versions in its seal. The merge needed no other change, and the tuner knew both ids.
In the simulation, the epochs of the outage then had every switch and the new label. The two other tests of a list in `OutagesTest` passed too, and nothing else was run.

Reading the code shows what it lacks:

- It changes the meaning of an id, so it needs a new wire version. An older switch would count as a contributor, with its reports under an id that the merge skips.
- The second measurements are not admitted. On a full switch, each change of a list could degrade answers inside their envelopes, where today's bug needs every coordinator to fail at one moment. So it needs room for both, or a 422 for the change.
- A seal and the classifier have room for 24 lists, and each pending version would take one more.
- It covers only a query with one list, and only that list's next version. A query with several pending lists would need each combination.

## Test

`OutagesTest.aListThatWasReplacedJustBeforeAnOutageCostsNoSwitch` failed before the fix. `PendingChangesTest` and `DeliveryTest` cover the state and the API, and `aListThatChangesFasterThanItIsSentStillTakesEveryChange` in the first failed while pending versions were dropped.
`OutagesTest.aListThatGotItsFirstEpochJustBeforeAnOutageCostsNoSwitch` shows the rest, and is marked as expected to fail.
On real processes the scenario `list-outage` passed at all five delays (seed 7406). `lab chaos --kinds list-outage` is new: with seed 11 it broke `LIST_SWITCHES` on 71beb445, and passed with the fix.

## Cost

With 3 coordinators and 5 idle switches on three shared cores, replacing a small list took a median of about 105 ms, where it took about 40 ms. A reply waits for as long as its list takes to send, and some seconds just after a switch has failed.
Lists have the new field `pending`. [K-13](K-13-first-epochs-lack-switches.md) has the changes of format.

## Later

A cheaper remedy was weighed, and not built. After the outage, the switches' statuses show that most never heard of the first epoch, so the log could postpone it, as no reply has named it yet.
Every merge of the outage's epochs would have to wait for that decision, and the switches that did hear would be missing instead.
