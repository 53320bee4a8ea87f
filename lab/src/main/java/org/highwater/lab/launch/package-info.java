/** Starts, stops and cuts clusters of real processes. */
package org.highwater.lab.launch;
