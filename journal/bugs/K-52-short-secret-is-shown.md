# K-52. A short secret in a URL is shown

**Open.** Without `--secret-url`, a secret in a webhook's path that is very short or looks like a word appears in listings, and in backups in the clear.

## How it showed

Known from a reading of the code and the journal. A model that tested the guards then saw one of 15 characters in both, and one of 24 in neither.

## Cause

By a reading: secrets in a path are recognized only by their look.

## Fix

Nothing in `/hook/swordfish` shows whether it is a secret, so the administrator can state it: `secret_url`, or `--secret-url`. All that follows the server is then masked, encrypted in backups and refused over plain HTTP. Sending back the listed URL keeps the mark, so the console and scripts do not clear it.

Without the mark, a run of 8 characters in which a letter follows a digit now counts too. The first pattern asked for both cases, and a model that tested it and had not written it saw 40 of 40 hex secrets listed (L-605). A shorter or plainer secret needs the mark. Hiding every path was rejected: each backup with a webhook would need unlocking, which breaks documented restores.

## Test

`DestinationSecretsTest.aShortSecretIsNotShown`, unchanged, and `aUrlThatIsCalledSecretStaysSoInListingsAndBackups`. `norIsOneThatLooksLikeAWord` is expected to fail.

## Cost

A path such as `/Team1Alerts` is now taken for a secret. The changelog has the step.
