# K-3051. The campaign's run of windows checked nothing

**Fixed.** Found by a model that read the record of earlier runs against `lab/campaign`.

## How it showed

`lab/campaign` ran `--windows` beside 100 queries. In two runs with those options the mix left no room for a window, and nothing was checked.

## Cause

All special runs shared one size of mix. The script also went only by exit codes, so a run that ended well without ever testing its promise would have passed.

## Fix

The runs that add queries of their own have a mix of 25. Each run now names the promise that it is there to test, and the campaign fails unless that run's report shows the promise as held or broken. The ordinary runs must have counted answers exactly.

## Test

`CampaignTest` runs the script with a stand-in for the runs. Short real runs of windows and of changes, with a mix of 25, each checked their promise and passed. The whole campaign was not run again.

## Cost

Two runs have a smaller mix.
