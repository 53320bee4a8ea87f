package org.highwater.coordinator.log;

import org.highwater.coordinator.log.disk.LogDisk;
import org.highwater.coordinator.log.link.Links;
import org.highwater.coordinator.log.recovery.Promises;
import org.highwater.coordinator.log.recovery.Witness;

/** The parts that last as long as the process, while Raft servers come and go. */
record Host(
    LogSettings settings,
    LogDisk disk,
    StartOrders orders,
    Replica replica,
    Links links,
    Promises promises,
    Witness witness,
    LogMeters meters) {}
