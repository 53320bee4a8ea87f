/**
 * Samples the (key, item) pairs of distinct counts, and holds back repeats. Start at {@code
 * PairSampler}.
 */
package org.highwater.agent.count.pair;
