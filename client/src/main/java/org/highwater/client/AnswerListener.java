package org.highwater.client;

import java.net.URI;

/**
 * Receives a stream's answers, on that stream's own thread. A slow listener slows only its own
 * stream.
 */
@FunctionalInterface
public interface AnswerListener {
  /** An exception thrown here ends the stream. */
  void onAnswer(AnswerEvent event);

  /** A coordinator has begun to serve the stream. */
  default void onConnected(URI coordinator) {}

  /** A coordinator failed or fell silent. The stream goes on at the next one, without a gap. */
  default void onLost(URI coordinator, String why) {}
}
