/**
 * Gets frames to a coordinator within the uplink's budget, through failovers. Start at {@code
 * Uplink}.
 */
package org.highwater.agent.uplink;
