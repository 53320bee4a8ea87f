/** One run of an Apache Ratis server, and the parts of it that Highwater replaces. */
package org.highwater.consensus.raft;
