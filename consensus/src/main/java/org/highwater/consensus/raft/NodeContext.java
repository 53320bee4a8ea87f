package org.highwater.consensus.raft;

import org.highwater.consensus.LogSettings;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.seats.Seats;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.consensus.transport.Links;
import org.highwater.core.time.Clock;

/** The parts that last as long as the process, while Raft servers come and go. */
public record NodeContext(
    LogSettings settings,
    LogDisk disk,
    BootstrapRequests bootstrap,
    Replica replica,
    Links links,
    Seats seats,
    DurabilityMark mark,
    StoredRevocations revoked,
    LogMeters meters,
    Clock clock) {}
