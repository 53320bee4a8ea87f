/**
 * The replicated log, on Apache Ratis. The rest of the coordinator sees it through {@code
 * ReplicatedLog} and {@code ReplicatedState}.
 */
package org.highwater.coordinator.log;
