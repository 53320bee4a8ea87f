package org.highwater.consensus.recovery;

/**
 * A coordinator was seen to die, and this was its last promise.
 *
 * @param returned whether it has been heard from since, and so may have promised more
 */
public record CrashRecord(String name, DurabilityMark promise, boolean returned) {}
