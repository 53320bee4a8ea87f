package org.highwater.core.budget;

import java.util.Optional;
import java.util.OptionalDouble;
import org.highwater.core.query.Query;

/**
 * What would fit both the budgets and the caller's quota in place of a refused query. Any offer is
 * enough alone, with the rest of the query as it was. An offer is absent if no value would fit.
 *
 * @param withoutDevices the query with a filter that leaves out the switches that cannot serve it.
 *     It is also loosened if it must be, and nothing else is offered
 * @param sentence tells an operator of them all
 */
public record Offers(
    OptionalDouble epsilon,
    OptionalDouble threshold,
    Optional<Query> withoutDevices,
    String sentence) {}
