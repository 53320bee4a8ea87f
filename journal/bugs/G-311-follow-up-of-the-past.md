# G-311. Following up a past row asked about the present

**Fixed.** The console says so first.

## How it showed

Found by a model that used the console in a browser, as an operator would. A follow-up of a row of ten minutes before showed "No matching traffic".

## Cause

Follow-ups are new queries, and the button did not know which answer it stood in.

## Fix

In a past answer the button opens a dialog, which links to the key's incidents and submits only if asked to.

## Test

`ConsoleClaimsIT.followingUpAPastRowSaysThatItAsksAboutThePresent`.
