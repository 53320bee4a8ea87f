/** Reads pcap and pcapng. */
package org.highwater.traffic.pcap;
