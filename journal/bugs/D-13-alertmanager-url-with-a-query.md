# D-13. An Alertmanager URL with a query string never worked

**Fixed.** The path goes before any query or fragment.

## How it showed

Found by a model that read the code and had not written it. With `?tenant=a` or `/#/alerts`, no alert reached a real Alertmanager.

## Cause

`/api/v2/alerts` was appended to the whole URL.

## Fix

`WebhookClient` puts it at the end of the path.

## Test

`WebhookClientTest.anAlertmanagersPathComesBeforeAnyQueryOrFragment`. The case was run again on real processes, and passed.

## Cost

None.
