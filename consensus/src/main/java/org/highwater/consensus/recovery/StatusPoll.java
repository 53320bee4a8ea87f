package org.highwater.consensus.recovery;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.highwater.consensus.transport.Links;
import org.highwater.consensus.transport.MessageKind;

/**
 * One round of asking the other coordinators for their {@link NodeStatus}.
 *
 * @param present those that answered, and the one that asked
 * @param refusing those whose hosts say that no process is there
 */
public record StatusPoll(Map<String, NodeStatus> present, Set<String> refusing) {
  /**
   * A node that has not replied by then counts as absent. Chosen by hand: over three round trips of
   * 120 ms.
   */
  private static final int TIMEOUT_MS = 400;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  public static StatusPoll take(Links links, NodeStatus self) throws IOException {
    List<CompletableFuture<byte[]>> calls =
        links.names().stream()
            .map(name -> links.call(name, MessageKind.STATUS, 0, new byte[0]))
            .map(call -> call.completeOnTimeout(null, TIMEOUT_MS, TimeUnit.MILLISECONDS))
            .toList();
    Map<String, NodeStatus> present = new TreeMap<>(Map.of(self.name(), self));
    for (CompletableFuture<byte[]> call : calls) {
      byte[] reply = call.exceptionally(absent -> null).join();
      if (reply != null) {
        NodeStatus status = JSON.readValue(reply, NodeStatus.class);
        present.put(status.name(), status);
      }
    }
    return new StatusPoll(
        present, links.names().stream().filter(links::refuses).collect(Collectors.toSet()));
  }

  public static byte[] encode(NodeStatus self) {
    try {
      return JSON.writeValueAsBytes(self);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The latest history that anyone is at work in, or else the latest on any disk. */
  public long history() {
    return present.values().stream()
        .filter(status -> status.stage() != NodeStatus.Stage.WAITING)
        .mapToLong(NodeStatus::history)
        .max()
        .orElseGet(
            () -> present.values().stream().mapToLong(NodeStatus::history).max().orElseThrow());
  }

  /** The most up-to-date log of that history. */
  public NodeStatus newest() {
    long history = history();
    return present.values().stream()
        .filter(status -> status.history() == history)
        .max((a, b) -> a.last().compareTo(b.last()))
        .orElseThrow();
  }

  public long recoveredAmong(Set<String> names) {
    long history = history();
    return names.stream()
        .map(present::get)
        .filter(
            one ->
                one != null
                    && one.history() == history
                    && one.stage() == NodeStatus.Stage.RECOVERED)
        .count();
  }

  public List<String> absentAmong(Set<String> names) {
    return names.stream().filter(name -> !present.containsKey(name)).sorted().toList();
  }
}
