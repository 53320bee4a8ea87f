/** The log's own connections between coordinators. Reports never use them. */
package org.highwater.coordinator.log.link;
