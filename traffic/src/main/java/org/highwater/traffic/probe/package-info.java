/** What software probes on this host miscount, as seen at their cards. */
package org.highwater.traffic.probe;
