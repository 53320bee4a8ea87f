/** Decodes the datagrams of IPFIX, NetFlow and sFlow exporters. */
package org.highwater.traffic.export;
