package org.highwater.consensus.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Whereabouts;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's {@link Whereabouts}, from its state, from those who poll it, and from a file beside
 * the log. One thread changes it, and any may read it.
 */
final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path file;
  private volatile Whereabouts known = Whereabouts.NONE;
  private Whereabouts saved;

  AddressBook(Path dataDir) {
    file = dataDir.resolve("addresses");
    try {
      if (Files.exists(file)) {
        known =
            Optional.ofNullable(JSON.readValue(file.toFile(), Whereabouts.class))
                .orElse(Whereabouts.NONE);
      }
    } catch (IOException e) {
      LOG.warn("{} is unreadable, and will be made again: {}", file, e.toString());
    }
    saved = known;
  }

  Whereabouts known() {
    return known;
  }

  /**
   * @param history 0 for an empty disk, which goes by the latest that it hears of
   * @param wanted by a state that has recovered and applied that entry, or else none
   * @param added Raft's configuration, which counts only beside such a state
   */
  void update(long history, long applied, RaftMembers wanted, RaftMembers added, Askers askers) {
    long own = history != 0 ? history : Math.max(known.history(), askers.latestHistory());
    Whereabouts next = known.history() == own ? known : new Whereabouts(own, -1, Map.of());
    boolean hasState = !wanted.voters().isEmpty();
    if (hasState) {
      next = next.by(applied, wanted.everyone());
    }
    for (Whereabouts other : askers.whereaboutsIn(own)) {
      next = next.and(other, hasState ? applied : -1);
    }
    known = next.seeing(hasState ? added.everyone() : Map.of(), askers.addressesIn(own));
  }

  /** For each name, adds where it is now and takes out where it has left. */
  void correct(Map<String, Set<String>> addresses) {
    Whereabouts now = known;
    addresses.forEach(
        (name, each) -> {
          Whereabouts.Place place = now.places().get(name);
          if (place != null) {
            each.add(place.address());
            each.removeAll(place.left());
          }
        });
  }

  /** A failure waits for the next change. Until then only the others can tell a new process. */
  void trySave() {
    if (!known.places().equals(saved.places()) || known.index() > saved.index()) {
      saved = known;
      try {
        DurableFiles.write(file, JSON.writeValueAsBytes(saved));
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }
}
