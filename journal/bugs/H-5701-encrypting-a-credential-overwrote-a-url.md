# H-5701. Encrypting a credential overwrote a URL with the same text

Found by a model that tested [the encryption of secrets](K-3025-secrets-were-saved-as-given.md) and had not written it. A webhook's token was the same text as its URL. Once the keys were rotated that URL was unreadable, and no destination got any alert.

The command that changes secrets' form had one map from old text to new, for both fields, though their encrypted forms differ. It now has a map for each.

`DestinationSecretsTest.aUrlThatIsAlsoTheCredentialOutlastsTheirEncryption` shows it. That one unreadable URL stopped all alerts is not changed, since the API saves none.
