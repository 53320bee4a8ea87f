/**
 * The coordinators' links to each other: heartbeats, the view of who is working, and the
 * replication of frames to their other holders.
 */
package org.highwater.aggregation.cluster;
