/** The log's files and snapshots. */
package org.highwater.consensus.storage;
