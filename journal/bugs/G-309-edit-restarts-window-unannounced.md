# G-309. An edit restarted a window without warning, and the plot misdrew its threshold

**Fixed.** The editor warns, and the threshold is drawn at its own rate.

## How it showed

Found by a model that used the console in a browser, as an operator would. A windowed query's threshold was edited from a share to 10 Mbps. The plot drew it at 120 and then 60 Mbps.

## Cause

The plot divided every figure by the time that the window covered so far, though an absolute threshold is for the whole window.

## Fix

The line is drawn at the rate that was asked. Its band is left out while the window fills, since keys above it may not be listed yet. The editor says when an edit restarts the window, or may.

## Test

`ConsoleClaimsIT.anEditWarnsThatTheWindowRestartsAndThePlotMarksItAndKeepsTheThresholdLevel`.
