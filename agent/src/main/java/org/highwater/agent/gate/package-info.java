/**
 * What stands between a fast capture and its meter: a gate that stops the packets which nothing
 * samples, and a queue for the others. Start at {@code Gate}.
 */
package org.highwater.agent.gate;
