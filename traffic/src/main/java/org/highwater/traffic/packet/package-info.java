/** Reads a packet's link, IP and transport headers. */
package org.highwater.traffic.packet;
