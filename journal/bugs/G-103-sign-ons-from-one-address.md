# G-103. People who signed on together from one address were turned away

**Fixed.** One address may have 64 requests waiting, and the console tries again.

## How it showed

Found by a model that stressed a cluster. Twenty people signed on at once from behind one proxy, with a provider that took 100 ms a request. Eight got a 503. The limit of 100 sign-ons also went on refusing a person whose tokens had all been revoked.

## Cause

An address had 4 of 64 places, and revoked tokens were counted until they expired. Neither limit was documented.

## Fix

An address has 64 of 1,024 places, so it still takes 16 addresses to fill them. The console repeats a request that was refused as overloaded, which cannot have spent its code. Revoked tokens are not counted.

## Test

`SignOnRushTest`.
