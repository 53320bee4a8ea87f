package org.highwater.coordinator.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.highwater.consensus.ReplicatedLog;

/**
 * What each coordinator finds wrong with its own work, so that any of them can name it all. Most
 * such work is the leader's, and an operator asks whichever replies first. Safe for any thread.
 */
final class Troubles {
  /** No request for steps is empty. */
  static final byte[] REQUEST = {};

  /** These two keep a status readable. Chosen by hand. */
  private static final int MAX_SENTENCES = 10;

  private static final int MAX_CHARS = 400;

  private final String name;
  private final ReplicatedLog log;
  private final Supplier<List<String>> own;
  private final Map<String, List<String>> ofOthers = new ConcurrentSkipListMap<>();

  Troubles(String name, ReplicatedLog log, Supplier<List<String>> own) {
    this.name = name;
    this.log = log;
    this.own = own;
  }

  /** Returns at once. One that gives no reply is shown as unreachable, and not here. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback takes both outcomes.
  void askAgain(List<String> others, Duration timeout) {
    ofOthers.keySet().retainAll(others);
    for (String other : others) {
      log.ask(other, REQUEST, timeout)
          .whenComplete(
              (reply, failure) ->
                  ofOthers.put(
                      other,
                      failure == null ? new String(reply, UTF_8).lines().toList() : List.of()));
    }
  }

  byte[] answer() {
    return own.get().stream()
        .limit(MAX_SENTENCES)
        .map(one -> one.substring(0, Math.min(one.length(), MAX_CHARS)).replaceAll("\\R", " "))
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  List<String> all() {
    List<String> all = new ArrayList<>();
    new String(answer(), UTF_8).lines().forEach(one -> all.add(name + ": " + one));
    ofOthers.forEach((other, theirs) -> theirs.forEach(one -> all.add(other + ": " + one)));
    return all;
  }
}
