# G-323. A sign-on whose ID token was enough failed with the provider's UserInfo

**Fixed.** If only a name is lacking, any failure there leaves the subject as the name. No release had this fault.

## How it showed

Found by a model that had not written the code, by reading, and shown against a scripted provider. An ID token with groups and no name signed its person on at `2fe60105`. It was now refused if UserInfo was down, or did not reply in plain JSON.

## Cause

UserInfo is asked for the name, and only a plain refusal was tolerated.

## Fix

Every failure is tolerated if the ID token has the groups. A reply about another subject is never used.

## Test

`ProviderTest.anIdTokenWithGroupsAndNoNameIsEnoughWhateverUserInfoSays`.
