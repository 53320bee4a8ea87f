package org.highwater.agent.plan;

import org.highwater.core.bound.SumAllowance;
import org.highwater.wire.frame.KeyLayout;

/**
 * A sum measurement as a switch runs it.
 *
 * @param filter its index in the program
 * @param allowances one for each query that it serves; the strictest rules
 * @param followsMatched whether some query's tuning needs the network's matching traffic
 */
public record SumSlot(
    long id,
    int filter,
    boolean countsBytes,
    KeyLayout key,
    SumAllowance[] allowances,
    boolean followsMatched) {}
