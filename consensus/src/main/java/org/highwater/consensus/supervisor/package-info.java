/** Takes a node through bootstrap and recovery, and keeps its Raft server running. */
package org.highwater.consensus.supervisor;
