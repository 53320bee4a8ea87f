# Y-6. A customer's flood was filed under an unrelated incident of a port

**Fixed.** It gets an incident of its own.

## How it showed

A flood of 18 Gbps on a customer's label raised its alert, but no incident named the customer. Its alert and its rates were in the incident `src_port 443`, which had begun in the same epoch at 71 Gbps. That port's query counted only destinations in 101.0.0.0/8, and the customer was elsewhere.

## Cause

A port that begins with a flood is taken for a part of it, if the flood could explain its excess. That ignored the port's filter. The flood then took the port's incident over as a narrower view of it, but was too small to become its target.

## Fix

A source or a port is part of a flood only if its filter's prefixes let that destination through. A flood continues the incident of a source or a port only if it can account for that incident's peak.

## Test

In `IncidentTrackerTest`, `aCustomersFloodIsNotFiledUnderALargerBurstFromAPortJustBeforeIt` and `aPortIsPartOfAFloodOnlyIfItsQueryCountsThatDestination`.
