package org.highwater.traffic.collector;

import org.highwater.traffic.decode.Counter;

/** Evidence that an epoch lacks, and how long after the epoch's close it is waited for. */
record Doubt(Counter why, Object about, long patienceMs) {}
