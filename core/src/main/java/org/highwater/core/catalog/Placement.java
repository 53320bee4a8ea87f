package org.highwater.core.catalog;

import java.util.List;

/**
 * Decides which coordinators hold a switch's reports. Each switch has its own preference list of
 * the coordinators: the first working one is its home, and the next ones are its standbys. Switches
 * and coordinators both compute that list here, over the coordinators' addresses for switches in
 * alphabetical order.
 */
public final class Placement {
  /** Three copies outlive any two coordinators, and more would only fill the links. */
  public static final int MAX_FAILURES = 2;

  private Placement() {}

  /** How many coordinators may fail at once. A switch has one holder more than this. */
  public static int failuresTolerated(List<Member> members) {
    long voters = members.stream().filter(Member::voter).count();
    return (int) Math.min(MAX_FAILURES, Math.max(0, voters - 1) / 2);
  }

  /**
   * A coordinator's rank in a switch's preference list, from 0. Homes are spread evenly over the
   * fleet, and so are the first standbys of the switches that share a home.
   *
   * @param index of the coordinator's address among all {@code count} of them
   */
  public static int rank(int device, int index, int count) {
    int afterFirst = Math.floorMod(index - device, count);
    return afterFirst == 0 ? 0 : 1 + Math.floorMod(afterFirst - 1 - device / count, count - 1);
  }
}
