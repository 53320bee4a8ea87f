# I-3303. A refuted `sampling_rate` was believed after a restart

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave a template 1 in 100 against a setting of 1,000. After the switch restarted, answers were ten times too high.

## Cause

Only two of the four tables of rates could refute the setting, and records could not.

## Fix

[The rules of scopes](../scopes-of-rates.md): any options end the setting, in later runs too, and so does a record that contradicts it. The `.streams` file keeps its format.

## Test

`StatedFactsTest.aRateThatATemplatesOptionsRefutedIsNotBelievedAfterARestart`, and `aRateInOneTemplatesRecordsRefutesTheSettingForOthersUnlessItAgrees`.

## Cost

A router that has stopped stating rates needs `sends_no_sampling_rate`.
