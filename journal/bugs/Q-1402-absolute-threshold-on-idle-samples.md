# Q-1402. On idle sampled input, no share can be promised

## How it showed

A reading of the code found that admission chose an absolute threshold on idle sampled input, where it chooses a share on any other idle network. So shares were admitted there.
A model that read the project's record then found that this had made it worse: such a share is `degraded` inside its envelope until it has samples enough, which may be never.

## Cause

Two rules conflict. Without traffic admission chooses a share, and an admitted query is `ok` at any traffic inside its envelope. Samples cannot tell a share of little traffic ([the two histories](Q-9-fallen-traffic-is-degraded.md)), and idle routers show nothing to suggest that there will be more.

## Fix

Promise 5 comes first. A share on idle sampled switches gets a 422 that says to give an absolute threshold, as does any query that an input cannot serve. A threshold that is left out there is the lowest absolute one that samples serve at the envelope, as it is under traffic. The special case in `SampledInputs` is gone.

Two other ways were only reasoned. To choose a share and refuse it keeps both rules to the letter, and gives the user nothing. To admit it with an envelope of 0 is the same bug under another name.

## Test

`QueryChoiceTest.onIdleSampledInputTheChoiceIsOneThatSamplesServeAtAnyTraffic` replaces `onIdleSampledInputAShareIsChosen`, which asserted the opposite choice on the same four requests. It also wants the share refused.

## Cost

On idle sampled input the chosen threshold is not a share, and a share must wait for traffic.
