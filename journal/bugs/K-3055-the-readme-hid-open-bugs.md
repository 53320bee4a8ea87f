# K-3055. The README said that no open bug gave a wrong answer or lost data

**Fixed.** A model that read the project's record, and had not written it, found this with K-3056 and K-3057.

## How it showed

The README named one wrong action and no loss, while the journal admitted several of each. The guarantees said that only what no node can know was excepted (K-3056).
The README's figures for a site's return were of a commit that did not wait for spare copies, and it did not say so (K-3057).

## Cause

Some bugs had been renamed limits after failing runs. Others were only in the last paragraph of a file that began with "Fixed". The README had a summary, and the list was on another page.

## Fix

The README's known issues name every open bug, the rest of a partly fixed one included. `docs/known-issues.md` keeps only the limits, and CONTRIBUTING.md says what may be called one.
The guarantees say which kinds of promise are still broken. The README gives the cost of the wait for copies, and [the release's own runs](../runs/real-fleet-of-0.2.0.md).

## Test

None. The list was compared with the testers' list by a script, once.
