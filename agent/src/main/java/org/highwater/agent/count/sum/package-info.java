/**
 * Counts bytes and packets by key, spending each measurement's error budget to stay small. Start at
 * {@code SumCounter}.
 */
package org.highwater.agent.count.sum;
