package org.highwater.core.revocation;

import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The revocations that one node knows of. It is a grow-only set, so any two nodes can merge theirs
 * in any order. What comes from another node counts only with the authority's signature, and so it
 * does not matter who brings it. Safe for any thread, and readers never wait.
 */
public final class Revocations {
  /**
   * The signed ones at one moment.
   *
   * @param list in the order in which they were learned, so a later list begins with this one
   * @param digest is the same for the same serial numbers in any order, and 0 for none
   */
  public record Signed(List<Revocation> list, long digest) {}

  private final Predicate<Revocation> isGenuine;
  private final Runnable onChange;
  private volatile Map<BigInteger, Revocation> bySerial = Map.of();
  private volatile Signed signed = new Signed(List.of(), 0);

  /**
   * @param isGenuine checks the authority's signature
   * @param stored from this node's own file. An unsigned one counts here, and is not passed on
   * @param onChange runs after each later change. It must not block
   */
  public Revocations(
      Predicate<Revocation> isGenuine, Collection<Revocation> stored, Runnable onChange) {
    this.isGenuine = isGenuine;
    this.onChange = onChange;
    add(stored.stream().filter(one -> !one.isSigned() || isGenuine.test(one)).toList());
  }

  /** For a node that has no authority, and so learns nothing. */
  public static Revocations none() {
    return new Revocations(any -> false, List.of(), () -> {});
  }

  /** Takes those that the authority has signed. Returns how many of the new ones it has not. */
  public int learn(Collection<Revocation> heard) {
    List<Revocation> news = heard.stream().filter(one -> !hasSigned(one.serial())).toList();
    List<Revocation> genuine = news.stream().filter(isGenuine).toList();
    if (!genuine.isEmpty()) {
      add(genuine);
      onChange.run();
    }
    return news.size() - genuine.size();
  }

  public boolean hasSigned(BigInteger serial) {
    Revocation known = bySerial.get(serial);
    return known != null && known.isSigned();
  }

  private synchronized void add(List<Revocation> believed) {
    Map<BigInteger, Revocation> all = new HashMap<>(bySerial);
    Stream.Builder<Revocation> newlySigned = Stream.builder();
    long digest = signed.digest();
    for (Revocation one : believed) {
      Revocation known = all.get(one.serial());
      if (known == null || !known.isSigned()) {
        all.put(one.serial(), one);
        if (one.isSigned()) {
          newlySigned.add(one);
          digest += new SplittableRandom(one.serial().longValue()).nextLong();
        }
      }
    }
    bySerial = Map.copyOf(all);
    signed =
        new Signed(Stream.concat(signed.list().stream(), newlySigned.build()).toList(), digest);
  }

  public boolean contains(BigInteger serial) {
    return bySerial.containsKey(serial);
  }

  public Set<BigInteger> serials() {
    return bySerial.keySet();
  }

  public Collection<Revocation> all() {
    return bySerial.values();
  }

  public Signed signed() {
    return signed;
  }
}
