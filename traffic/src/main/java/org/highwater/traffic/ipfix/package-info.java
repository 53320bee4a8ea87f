/** Reads and writes IPFIX. */
package org.highwater.traffic.ipfix;
