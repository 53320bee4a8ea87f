package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids of the tokens that were revoked in the histories which this node has given up after a
 * forced start or a restore. Any thread may read, and one changes and saves.
 */
public final class RevokedTokens {
  private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);

  private final Path file;
  private volatile Set<String> known = Set.of();
  private Set<String> saved;

  RevokedTokens(Path dataDir) {
    this.file = dataDir.resolve("revoked-tokens");
    try {
      if (Files.exists(file)) {
        learn(Files.readAllLines(file, ISO_8859_1));
      }
    } catch (IOException e) {
      LOG.error("{} is unreadable, so check which tokens are revoked: {}", file, e.toString());
    }
    saved = known;
  }

  public Set<String> all() {
    return known;
  }

  public void learn(Collection<String> ids) {
    known =
        Stream.concat(all().stream(), ids.stream().filter(id -> id.matches("[\\w-]+")))
            .collect(Collectors.toUnmodifiableSet());
  }

  void forget() {
    known = Set.of();
  }

  void save() throws IOException {
    Set<String> now = known;
    if (!now.equals(saved)) {
      String lines = now.stream().sorted().map(id -> id + "\n").collect(Collectors.joining());
      DurableFiles.write(file, lines.getBytes(ISO_8859_1));
      saved = now;
    }
  }
}
