# K-214. Large customers crowd out a small one's early notice (open)

The model that built early notices foresaw it, and another showed it with a real meter and detector.

## How it shows

A host has three times its limit of 1,000 packets. Beside 20 hosts at a twentieth of their limit of 100,000 it gets a notice, and beside 1,500 it gets none. Answers do not use that table, so the alert should come with the epoch's answer.

## Cause

A switch's table has at most 1,024 keys, and ranks them by their traffic alone, whatever their own thresholds are.

## Why it is open

The switch would have to look up each sampled record's label, and weigh its credit by that threshold. That changes the hot path and the price of notices, and was not tried.

## Test

`EarlyReportsTest.aSmallCustomersFloodIsNoticedBesideManyLargeCustomers` is marked.
