package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.agent.uplink.Spool;
import org.highwater.lab.simulation.world.Host;

/** A simulated switch's spool, on a disk that takes a hard disk's time for each request. */
final class SimulatedSpool implements Spool.Storage {
  private static final int REQUEST_MS = 10;

  private final NavigableMap<Long, byte[]> frames = new TreeMap<>();

  private SimulatedSpool() {}

  static Spool on(Host host) {
    return new Spool(new SimulatedSpool(), task -> host.after(REQUEST_MS, task));
  }

  @Override
  public void write(long position, byte[] bytes) {
    frames.subMap(position, position + bytes.length).clear();
    frames.put(position, bytes);
  }

  @Override
  public byte[] read(long position, int length) {
    return requireNonNull(frames.get(position));
  }

  @Override
  public void truncate(long size) {
    frames.tailMap(size).clear();
  }
}
