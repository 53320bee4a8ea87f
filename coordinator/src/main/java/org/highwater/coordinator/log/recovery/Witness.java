package org.highwater.coordinator.log.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.coordinator.log.link.LinkServer;

/** Remembers the deaths that this process saw. In memory only: a disk could bring back old ones. */
public final class Witness implements LinkServer.Onlooker {
  private final Map<String, Long> incarnations = new HashMap<>();
  private final Map<String, Testimony> deaths = new HashMap<>();

  @Override
  public synchronized void met(String name, long incarnation) {
    Long before = incarnations.put(name, incarnation);
    if (before == null || before != incarnation) {
      deaths.computeIfPresent(name, (key, death) -> new Testimony(name, death.promise(), true));
    }
  }

  @Override
  public synchronized void sawEnd(String name, long incarnation, byte[] lastPromise) {
    boolean returned = incarnations.get(name) != incarnation;
    deaths.put(name, new Testimony(name, Promise.decode(lastPromise), returned));
  }

  /** Keeps another's testimony, so that it outlives a restart of the one who saw the death. */
  public synchronized void adopt(Testimony death) {
    if (!incarnations.containsKey(death.name())) {
      deaths.putIfAbsent(death.name(), death);
    }
  }

  public synchronized List<Testimony> testimonies() {
    return List.copyOf(deaths.values());
  }
}
