/** Which cluster a node belongs to, and which process holds each of its seats. No I/O. */
package org.highwater.consensus.seats;
