/** Metrics about the service as a whole. */
package org.highwater.coordinator.monitor;
