/** Sorted tables on disk, in RocksDB. */
package org.highwater.state.store;
