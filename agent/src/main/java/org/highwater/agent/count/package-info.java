/**
 * Counts selected records within the switch's counters, and turns the counts into reports. {@code
 * Meter} drives {@code sum} and {@code pair}, which share only what is in {@code account}.
 */
package org.highwater.agent.count;
