package org.highwater.consensus.recovery;

/**
 * A coordinator's process was seen to end, and this was its last durability mark.
 *
 * @param returned whether it has been heard from since, and so may have made later marks
 */
public record CrashRecord(String name, DurabilityMark mark, boolean returned) {}
