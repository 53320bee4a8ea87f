package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of a data directory's log, and the conversion from the one before. The file {@code
 * log/history} names it, in words that every release since format 2 can read.
 */
final class LogFormat {
  private static final Logger LOG = LoggerFactory.getLogger(LogFormat.class);

  /** Rises whenever an earlier release could not safely use this one's files. */
  private static final int CURRENT = 5;

  /**
   * From this one on the files are the same, but a release cannot read all that later ones write.
   */
  private static final int SAME_LAYOUT = 3;

  /** Its voters could change, and a number told its histories apart. */
  private static final int PREVIOUS = 2;

  private static final Pattern LINE = Pattern.compile("format (\\d{1,9}) history (\\d+)");

  private static final List<String> ONLY_IN_PREVIOUS =
      List.of(
          "log/lineage",
          "log/reliance",
          "log/anchor",
          "log/former-voters",
          "addresses",
          "revoked-tokens");

  /** A start of the previous format carried these out, and then deleted them. */
  private static final List<String> ORDERS_IN_PREVIOUS = List.of("force-start", "restore-from");

  private final Path dataDir;
  private final Path root;
  private final Path file;

  LogFormat(Path dataDir, Path root) {
    this.dataDir = dataDir;
    this.root = root;
    this.file = root.resolve("history");
  }

  void write(ClusterIdentity cluster) throws IOException {
    writeLine(cluster.id());
  }

  /** Throws unless the log is of the current format, and of that cluster. */
  void requireCurrent(ClusterIdentity cluster) throws IOException {
    if (format() < SAME_LAYOUT || format() > CURRENT || number() != cluster.id()) {
      throw new IOException(file + " is not that of " + cluster);
    }
  }

  /**
   * Throws if this release can neither read nor convert the log. Such a log is not damaged, so it
   * must not be set aside. Nor can it be replayed: its commands could now have other outcomes than
   * those that clients were told.
   */
  void requireKnown() throws IOException {
    int format = format();
    if (format < PREVIOUS || format > CURRENT) {
      throw new IOException(
          ("%s holds a log of format %s, and this release reads only formats %s to %s. The log was not changed."
                  + " Run \"highwater backup save\" with the release that wrote it, and restore that into a new cluster: see \"Upgrade to another format\" in the runbook")
              .formatted(root, format, PREVIOUS, CURRENT));
    }
  }

  /** Has the release that wrote a log of the same layout refuse it from now on. */
  void renumber() throws IOException {
    if (format() >= SAME_LAYOUT && format() < CURRENT) {
      writeLine(number());
    }
  }

  private void writeLine(long history) throws IOException {
    TwinLines.write(file, "format " + CURRENT + " history " + history);
  }

  boolean isPrevious() {
    return format() == PREVIOUS;
  }

  /** Throws if a log of the previous format, with these members, was stopped amid a change. */
  void requireSettled(RaftMembers members) throws IOException {
    boolean changesVoters =
        !members.formerVoters().isEmpty()
            && !members.formerVoters().keySet().equals(members.voters().keySet());
    if (changesVoters
        || ORDERS_IN_PREVIOUS.stream().map(dataDir::resolve).anyMatch(Files::exists)) {
      throw new IOException(
          "%s was stopped amid %s. The log was not changed. Let the release that wrote it finish that, and then upgrade"
              .formatted(
                  root, changesVoters ? "a change of voters" : "a forced start or a restore"));
    }
  }

  /**
   * The table for a log of the previous format. Its voters become the seats. The id is a hash of
   * those and the history's number, so the disks of one cluster agree on it without talking.
   */
  SeatTable tableFor(String name, RaftMembers members) throws IOException {
    Set<String> voters = new TreeSet<>(members.voters().keySet());
    byte[] hash =
        LogDigest.sha256().digest((number() + " " + String.join(" ", voters)).getBytes(UTF_8));
    ClusterIdentity cluster = ClusterIdentity.derived(ByteBuffer.wrap(hash).getLong(), voters);
    return SeatTable.first(cluster, name, DiskCondition.WHOLE, lastAddresses(members.voters()));
  }

  /**
   * Raft's configuration keeps the address that a voter was added with, though it may have moved.
   */
  private Map<String, String> lastAddresses(Map<String, String> added) {
    Map<String, String> addresses = new HashMap<>(added);
    try {
      JsonNode places =
          new ObjectMapper().readTree(dataDir.resolve("addresses").toFile()).path("places");
      addresses.replaceAll((name, first) -> places.path(name).path("address").asText(first));
      return addresses;
    } catch (IOException absentOrDamaged) {
      return added;
    }
  }

  /** Call it once the table is on the disk. Until its one write, the previous release can start. */
  void finishUpgrade(ClusterIdentity cluster) throws IOException {
    write(cluster);
    LOG.info("Converted {} to format {}, as {}", root, CURRENT, cluster);
    for (String name : ONLY_IN_PREVIOUS) {
      DurableFiles.delete(dataDir.resolve(name));
    }
  }

  /** A log whose file is absent or damaged is of no other format. */
  private int format() {
    try {
      return Files.exists(root.resolve("era")) ? 1 : Integer.parseInt(line().group(1));
    } catch (IOException absentOrDamaged) {
      return CURRENT;
    }
  }

  private long number() throws IOException {
    return Long.parseLong(line().group(2));
  }

  private Matcher line() throws IOException {
    Matcher line = LINE.matcher(TwinLines.read(file));
    if (!line.matches()) {
      throw new IOException(file + " names no format");
    }
    return line;
  }
}
