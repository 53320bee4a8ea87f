package org.highwater.traffic.export;

/**
 * That a router has stated sampling rates in options, which the switch's next run must know before
 * it believes the configured rate.
 *
 * @param refutedRate the configured rate, if those options contradicted it; otherwise 0
 */
public record EarlierRates(int refutedRate) {}
