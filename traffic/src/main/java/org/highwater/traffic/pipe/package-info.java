/** Passes a pipe's records from the thread that reads it to the switch. */
package org.highwater.traffic.pipe;
