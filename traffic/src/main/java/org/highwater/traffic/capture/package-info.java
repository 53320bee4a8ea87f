/**
 * Captures what enters Linux's network cards, and accounts for what is lost on the way. Start at
 * {@code Capture}.
 */
package org.highwater.traffic.capture;
