# X-4009: The device flow sent no PKCE challenge

**Found by** a model that read another provider's source. It was never run against that provider.

**Cause.** RFC 8628 does not mention PKCE, but a provider can require it of a client in every flow.

**Fix.** The device flow sends a challenge. The verifier travels inside the opaque `device_code` that we give out, so coordinators still keep nothing between steps, and older command lines work. This begins with `upgrade finalize`, since an older coordinator would pass the whole code on.

**Test.** `ProviderTest.theDeviceFlowSendsAChallenge` checks that the verifier fits the challenge. Its first form failed without the fix.

**Cost.** None. RFC 6749 has a provider ignore parameters that it does not know.
