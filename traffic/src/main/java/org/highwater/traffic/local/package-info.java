/** What Linux shows of other programs that capture on the switch's host. */
package org.highwater.traffic.local;
