# K-52. A short secret in a URL is shown

A secret in a webhook's path that was very short or looked like a word appeared in listings, and in backups in the clear.

## How it showed

Known from a reading of the code and the journal. A model that tested the guards then saw one of 15 characters in both, and one of 24 in neither.

## Cause

By a reading: secrets in a path are recognized only by their look.

## Fix

Everything after a URL's host is now secret. Two patterns and a flag, `--secret-url`, were [tried first](../secrets-in-destinations.md), and are gone.

## Test

`DestinationSecretsTest.aSecretThatLooksLikeAWordIsNotShown`, and `aPathAndAPasswordAreInNoListingOrBackupAndSecretUrlIsStillAccepted`.

## Cost

A backup with any webhook's path needs `ca.key` to be restored. Setting a path over plain HTTP beyond loopback needs `--allow-plain-http`.
