package org.highwater.traffic.collector;

/**
 * When a datagram arrived. It may have lain in the socket ever since that was last drained.
 *
 * @param latestMs when it was read
 * @param previousMs the earliest arrival of the datagram before it in its stream
 */
record Arrival(long earliestMs, long latestMs, long previousMs) {}
