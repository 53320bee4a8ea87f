package org.highwater.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.GZIPOutputStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.history.Entry.Body;
import org.jspecify.annotations.Nullable;

/** Writes entries on a thread of its own, so that the disk never delays what a client times. */
public final class Recording implements AutoCloseable {
  private final BlockingQueue<Optional<Entry>> queue = new LinkedBlockingQueue<>();
  private final Map<Long, AnswerName> names = new ConcurrentHashMap<>();

  /** By the name of its revision 0, the switches that each answer's newest revision lacks. */
  private final Map<AnswerName, String> missing = new ConcurrentHashMap<>();

  private final Future<?> written;

  public Recording(RecordFiles files) throws IOException {
    Files.createDirectories(files.directory());
    Files.deleteIfExists(files.faults());
    OutputStream out =
        new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(files.history())));
    ExecutorService writer = Executors.newSingleThreadExecutor();
    written = writer.submit(() -> drain(out));
    writer.shutdown();
  }

  public void add(Entry entry) {
    queue.add(Optional.of(entry));
  }

  /** Keeps an answer's text if it is new, and returns its digest. */
  public long keep(String answer) {
    long digest = digest(answer);
    names.computeIfAbsent(
        digest,
        unseen -> {
          add(new Body(digest, answer));
          JsonNode head = head(answer);
          AnswerName name = AnswerName.of(head);
          missing.put(name.withRevision(0), head.path("missing").asText());
          return name;
        });
    return digest;
  }

  public @Nullable AnswerName nameOf(long digest) {
    return names.get(digest);
  }

  /** Whether the newest revision of any answer lacks one of these switches. */
  public boolean lacksAnyOf(DeviceSet switches) {
    return missing.values().stream()
        .distinct()
        .anyMatch(ids -> !DeviceSet.parse(ids).intersect(switches).isEmpty());
  }

  @Override
  public void close() throws IOException {
    queue.add(Optional.empty());
    try {
      written.get();
    } catch (ExecutionException e) {
      throw new IOException("the record could not be written: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Void drain(OutputStream out) throws IOException, InterruptedException {
    try (out) {
      for (Optional<Entry> next = queue.take(); next.isPresent(); next = queue.take()) {
        out.write(RecordFiles.JSON.writeValueAsBytes(next.get()));
        out.write('\n');
      }
    }
    return null;
  }

  /** Stops reading once it has these fields, since this runs while a client is being timed. */
  private static JsonNode head(String answer) {
    ObjectNode head = RecordFiles.JSON.createObjectNode();
    try (JsonParser parser = RecordFiles.JSON.createParser(answer)) {
      parser.nextToken();
      while (head.size() < 4 && parser.nextFieldName() != null) {
        String field = parser.currentName();
        parser.nextToken();
        if (List.of("query", "epoch", "revision", "missing").contains(field)) {
          head.put(field, parser.getText());
        }
        parser.skipChildren();
      }
    } catch (IOException malformed) {
      // The checker reports it, from the text that is kept.
    }
    return head;
  }

  private static long digest(String text) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
