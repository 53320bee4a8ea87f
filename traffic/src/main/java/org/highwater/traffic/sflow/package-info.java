/** Reads sFlow's structures, and checks an agent's samples against what else it states. */
package org.highwater.traffic.sflow;
