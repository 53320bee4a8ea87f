/** The log's files and snapshots. */
package org.highwater.coordinator.log.disk;
