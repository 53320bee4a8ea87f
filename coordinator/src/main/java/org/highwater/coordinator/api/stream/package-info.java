/** Streams of answers, as server-sent events. */
package org.highwater.coordinator.api.stream;
