# K-52. A short secret in a URL is shown

**Fixed.** A generated secret of 8 characters or more is hidden by default, and any other when the URL is called secret.

## How it showed

Known from a reading of the code and the journal. A model that tested the guards then saw one of 15 characters in both, and one of 24 in neither.

## Cause

By a reading: secrets in a path are recognized only by their look.

## Fix

Nothing in `/hook/swordfish` shows whether it is a secret, so the administrator can state it: `secret_url`, or `--secret-url`. All that follows the server is then masked, encrypted in backups and refused over plain HTTP. Sending back the listed URL keeps the mark, so the console and scripts do not clear it.

Without the mark, a run of 8 characters that mixes both cases and digits now counts too. A shorter or plainer secret needs the mark. Hiding every path was rejected: each backup with a webhook would need unlocking, which breaks documented restores.

## Test

`DestinationSecretsTest.aShortSecretIsNotShown`, unchanged, and `aUrlThatIsCalledSecretStaysSoInListingsAndBackups`.

## Cost

A path such as `/Team1Alerts` is now taken for a secret. The changelog has the step.
