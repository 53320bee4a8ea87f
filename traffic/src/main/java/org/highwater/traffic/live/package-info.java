/** Queues live input for the switch, and keeps account of what was lost. */
package org.highwater.traffic.live;
