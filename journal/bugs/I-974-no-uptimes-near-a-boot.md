# I-974. By arrival, NetFlow without uptimes was `missing` after its router's boot

**Fixed.**

## How it showed

Suspected by a model that read the fixes for inputs and had not written them. Records had uptimes of 0, five minutes after the boot. On real processes the router was in 0 epochs of 4, and in all 4 if it had been up for a day.

## Cause

The fix of [I-918](I-918-unusable-uptimes-by-arrival.md) believed any uptime within 31 minutes of the header's, so each flow seemed to have been held since the boot.

## Fix

An uptime of 0 is none, until its template has had another. Treating every 0 so would misplace a flow as the uptime wraps. In the first 85 s such a flow may really be from the moment of the boot, so it costs the open epochs.
A line card whose own uptime is a few minutes behind the header's sends what a late exporter does, and stays `missing` ([I-979](I-979-card-behind-its-header.md)).

## Test

`MiscountingExportersTest.soItDoesSoonAfterItsRoutersBoot`, with the control `anUptimeThatWrapsToZeroIsStillBelieved`.

## Cost

Those 85 s.
