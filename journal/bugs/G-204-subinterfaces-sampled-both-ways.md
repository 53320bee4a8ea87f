# G-204. A router that sampled subinterfaces both ways was always `missing`

**Fixed.**

## How it showed

A scripted agent sampled both ways on physical ports, and named subinterfaces as input and output, as Arista's routers can. It was `missing` from 12 epochs of 12. So was one that sampled only ingress, if its subinterfaces were listed without their ports.

## Cause

Nothing tied a subinterface to its port. A sample from egress seemed to come from an edge interface that gave none from ingress.

## Fix

The agent's counters say which ports are Ethernet ports. A port that samples a packet which leaves by another Ethernet port is beneath that packet's input ([the decision](../sflow-directions-and-edges.md)).

## Test

`SflowDirectionsTest.subinterfacesCountOnceWithNoStatedFact`.

## Cost

The agent must poll its ports. Until the first poll, such samples are in the bound.
