package org.highwater.traffic.export;

/**
 * That a router has stated sampling rates, which the switch's next run must know before it believes
 * the configured rate.
 *
 * @param refutedRate the configured rate, if the operator had said that the router sends none;
 *     otherwise 0
 */
public record EarlierRates(int refutedRate) {}
