package org.highwater.state.model;

/**
 * One published answer or revision.
 *
 * @param position its place among all of them: rising, and the same on every coordinator
 * @param json never modified
 */
public record StreamEvent(long position, long query, long epoch, byte[] json) {}
