# PF-3. An outage just after a list's change left its queries without data

**Open.** Each replacement of a list has a moment, before its reply unless that says `pending`, in which its first epoch is on its way to the switches. If every coordinator that knows it fails just then, the list's queries lack those switches until the outage ends.

## How it showed

All coordinators were paused 0 to 300 ms after a list was replaced. In one run two were down for six minutes, and 71 epochs in a row were `no_data`.
The window was as long as the list took to send, which is up to 32 s for 4,000 switches.

## Cause

A version's first epoch was fixed when it was saved, whether or not any switch got it.

## Fix

A new version is [pending](../../docs/protocol.md#the-plan) until the switches have its content, and the one before stays in force. A second command then fixes its first epoch, which leaves for the switches at once.
The reply waits until they have confirmed that too. As before, only switches whose seals name an answer's version are in it.
At first a change dropped the pending version before it. A list that changed faster than it was sent then stayed at its old version, though every change was acknowledged. Pending versions now wait in order, and one is dropped only for another of the same epoch, as before the fix.

What remains is one commit and one message, whatever the list's size. More rounds would only move it: switches that must all change versions at one epoch, over links that can fail at any moment, face the two generals' problem.
A switch would have to measure by both versions while it is in doubt, which the budgets do not allow for. That was not tried. Nor was moving the first epoch afterwards to where most switches changed, which would mend the case that none had heard.

## Test

`OutagesTest.aListThatWasReplacedJustBeforeAnOutageCostsNoSwitch` failed before the fix. `PendingChangesTest` and `DeliveryTest` cover the state and the API, and `aListThatChangesFasterThanItIsSentStillTakesEveryChange` in the first failed while pending versions were dropped.
`OutagesTest.aListThatGotItsFirstEpochJustBeforeAnOutageCostsNoSwitch` shows the rest, and is marked as expected to fail.
On real processes the scenario `list-outage` passed at all five delays (seed 7406). `lab chaos --kinds list-outage` is new: with seed 11 it broke `LIST_SWITCHES` on 71beb445, and passed with the fix.

## Cost

With 3 coordinators and 5 idle switches on three shared cores, replacing a small list took a median of about 105 ms, where it took about 40 ms. A reply waits some seconds for a larger list, and just after a switch has failed.
Lists have the new field `pending`. [K-13](K-13-first-epochs-lack-switches.md) has the changes of format.
