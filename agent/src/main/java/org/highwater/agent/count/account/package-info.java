/** What all measurements share in an epoch: the counters, the uplink and the exact totals. */
package org.highwater.agent.count.account;
