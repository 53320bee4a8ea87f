# A-820. After a filter's edit, Follow up showed the old filter's traffic

**Fixed.** Each filter has its own follow-ups.

## How it showed

Found by a model that tested the clients and had not written them. A query was edited from UDP to TCP. Following up a TCP flood showed the UDP sources.

## Cause

Follow-ups were found by a name that had only the parent's id and the key.

## Fix

The name also has a digest of the parent's filter. Cancelling takes those of earlier filters too.

The version in the name would have doubled them at every edit of the threshold. Comparing the filters would have needed a copy of the coordinator's normal form in the console.

## Test

`ConsoleColleaguesIT.followUpsOutlastAnEditOfTheThresholdButNotOfTheFilter`, in a browser.

## Cost

A filtered query's follow-ups from before the upgrade are not shown on that page, but are cancelled from it.
