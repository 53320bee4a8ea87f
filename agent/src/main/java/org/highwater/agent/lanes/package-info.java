/** The packet path's loops that use the Vector API. No other package knows of it. */
package org.highwater.agent.lanes;
