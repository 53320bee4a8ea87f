package org.highwater.coordinator.log.recovery;

/**
 * A coordinator was seen to die, and this was its last promise.
 *
 * @param returned whether it has been heard from since, and so may have promised more
 */
public record Testimony(String name, Promise promise, boolean returned) {}
