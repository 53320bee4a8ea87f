package org.highwater.state.model;

/** Which answer stands at a position of the stream, without the answer itself. */
public record StreamEntry(long position, long query, long epoch, long revision) {}
