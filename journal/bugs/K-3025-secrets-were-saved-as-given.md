# K-3025: Destinations' secrets were unencrypted on the coordinators' disks

**Found by** a model that read the manual for weakened promises. A snapshot's file had a webhook's password.

**Cause.** The log and its snapshots held each destination as it was given. Only backups were encrypted.

**Fix.** `DestinationSecrets` encrypts the credential and the URL's path before they reach the log, and decrypts them to send an alert or make a backup. The key is derived from `ca.key`, and comes in each coordinator's key file. The cipher is deterministic, so the state machine still compares URLs and needs no key.

Any member may lead, and a lost alert is worse than a readable disk. So secrets are encrypted only while every member's valid keys can decrypt them, and a `Reseal` command changes their form either way. That is also the migration: what earlier releases saved opens as it is, and is encrypted once the keys have been rotated.

Other ways, only reasoned about:

- **A random key, encrypted for each member's certificate.** An upgrade would need no step. But rotating a sole voter's key, or all keys after a theft, would lose every secret.
- **Each node encrypts its own files.** Entries and snapshots pass between nodes as they are.

**Test.** Three tests of `DestinationSecretsTest`: the log and a snapshot, the change of form both ways, and another authority. The first fails if nothing is encrypted. Every test on real processes that has a webhook now uses encrypted secrets.

**Cost.** An upgraded cluster must rotate its coordinators' keys to gain this. A snapshot that is restored under another authority lacks its secrets, and its destinations say so. The key changes only with the authority. It protects a copy of a data directory, and not a machine that is stolen with its key. An administrator can still test a guess through `explain`, which `query apply` needs.
