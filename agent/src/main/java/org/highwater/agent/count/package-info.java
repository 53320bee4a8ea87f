/**
 * Counts matched records within the switch's counters, and turns the counts into reports. Start at
 * {@code Meter}.
 */
package org.highwater.agent.count;
