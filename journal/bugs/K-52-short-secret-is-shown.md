# K-52. A short secret in a URL is shown

**Open.** A short secret in a webhook's path appears in listings, and in backups in the clear.

## How it showed

Known from a reading of the code and the journal. A model that tested the guards then saw one of 15 characters in both, and one of 24 in neither.

## Cause

By a reading: secrets in a path are recognized only by their look.

## Fix

None has been tried. Proposed: let the administrator mark a URL as secret. A lower least length would only move the limit, and hiding every path would make each backup with a webhook need unlocking.

## Test

`DestinationSecretsTest.aShortSecretIsNotShown` is expected to fail.
