/** The log's own connections between coordinators. Reports never use them. */
package org.highwater.consensus.transport;
