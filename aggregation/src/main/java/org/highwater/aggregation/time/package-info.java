/** The cluster's time, by which epochs close, from the voters' and the switches' clocks. */
package org.highwater.aggregation.time;
