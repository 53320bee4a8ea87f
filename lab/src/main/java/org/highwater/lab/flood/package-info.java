/** Times floods from their first packet to a real webhook, beside FastNetMon. */
package org.highwater.lab.flood;
