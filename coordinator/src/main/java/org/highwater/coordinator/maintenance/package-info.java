/** The commands that the leader puts in the log by itself, such as ticks and retention. */
package org.highwater.coordinator.maintenance;
