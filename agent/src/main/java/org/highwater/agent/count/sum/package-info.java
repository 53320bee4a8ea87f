/**
 * Counts bytes and packets by key, spending each measurement's error budget to stay small. Start at
 * {@code SumCounter}. {@code ErrorBudget} explains slack, variance and slots, and {@code
 * NetworkVolumeEstimate} where the budget comes from.
 */
package org.highwater.agent.count.sum;
