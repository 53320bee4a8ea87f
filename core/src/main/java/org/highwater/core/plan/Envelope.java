package org.highwater.core.plan;

/**
 * The traffic that admission assumed: matching bytes, packets or distinct pairs an epoch, by the
 * query's measure.
 */
public record Envelope(double total, double busiestSwitch) {}
