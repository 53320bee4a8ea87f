package org.highwater.consensus.recovery;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.consensus.transport.LinkServer;

/** Remembers the deaths that this process saw. In memory only: a disk could bring back old ones. */
public final class CrashObserver implements LinkServer.Onlooker {
  private final Map<String, Long> incarnations = new HashMap<>();
  private final Map<String, CrashRecord> deaths = new HashMap<>();

  @Override
  public synchronized void met(String name, long incarnation) {
    Long before = incarnations.put(name, incarnation);
    if (before == null || before != incarnation) {
      deaths.computeIfPresent(name, (key, death) -> new CrashRecord(name, death.promise(), true));
    }
  }

  @Override
  public synchronized void sawEnd(String name, long incarnation, byte[] lastPromise) {
    boolean returned = requireNonNull(incarnations.get(name)) != incarnation;
    deaths.put(name, new CrashRecord(name, DurabilityMark.decode(lastPromise), returned));
  }

  /** Keeps another's testimony, so that it outlives a restart of the one who saw the death. */
  public synchronized void adopt(CrashRecord death) {
    if (!incarnations.containsKey(death.name())) {
      deaths.putIfAbsent(death.name(), death);
    }
  }

  public synchronized List<CrashRecord> testimonies() {
    return List.copyOf(deaths.values());
  }
}
