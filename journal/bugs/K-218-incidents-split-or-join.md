# K-218. One attack can become two incidents, and two carpets one

**Open.** A model that had not written the code read it in the record. Two of its cases are now reproduced with made-up answers, and no fix was built.

- A flood fires a distinct count on its host and a sum on its prefix, and gets two incidents. The answers are the same if a scan on the host begins together with a carpet, and [hiding that carpet](G-104-small-flood-hides-a-carpet.md) is worse. A rule on the host's bytes makes them one.
- Two carpets of four /24s each, in the two halves of a /16, are one incident on that /16. `AttackGrouping` asks only that each half has a quarter of the keys. Asking for density too would split an attack on hosts that are scattered over a prefix.

Neither changes a route that needs no approval. Approving the joined incident approves both carpets.

## Test

`OtherUnitsTest.oneFloodThatFiresItsHostsDistinctCountAndItsPrefixsSumIsOneAttack` and `twoCarpetsFarApartInOneNetworkAreTwoAttacks` are marked as expected to fail.
