package org.highwater.core.catalog;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.plan.Plan;

/**
 * An immutable view of the saved state that measuring depends on. A new object means a change.
 *
 * @param members sorted by name
 * @param revokedSerials certificates that are no longer accepted
 * @param reserved by query number, what admission set aside for it
 */
public record Catalog(
    Plan plan,
    DeviceSet enrolled,
    List<Member> members,
    Set<BigInteger> revokedSerials,
    FleetChanges fleetChanges,
    Map<Long, Cost> reserved) {
  /** Before the cluster is formed, or before this node has read that from the log. */
  public static final Catalog EMPTY = new Catalog(Plan.NONE, DeviceSet.EMPTY, List.of(), Set.of());

  /** Of a fleet that has never changed, with queries that were installed without admission. */
  public Catalog(
      Plan plan, DeviceSet enrolled, List<Member> members, Set<BigInteger> revokedSerials) {
    this(plan, enrolled, members, revokedSerials, FleetChanges.NONE, Map.of());
  }

  /** When a switch was last enrolled or retired, or a certificate revoked. */
  public long fleetChangedMs() {
    return fleetChanges.newestMs();
  }

  /** The members that take reports, sorted by name. */
  public List<Member> aggregators() {
    return members.stream().filter(Member::aggregator).toList();
  }

  /** The default site for a name that is no member's. */
  public String siteOf(String member) {
    for (Member each : members) {
      if (each.name().equals(member)) {
        return each.site();
      }
    }
    return Member.DEFAULT_SITE;
  }

  /** The members' sites, sorted by name. */
  public List<String> sites() {
    return members.stream().map(Member::site).distinct().sorted().toList();
  }

  public Cost reservedFor(long query) {
    return reserved.getOrDefault(query, Cost.NONE);
  }

  public Catalog withPlan(Plan other) {
    return new Catalog(other, enrolled, members, revokedSerials, fleetChanges, reserved);
  }

  public Catalog withMembers(List<Member> others) {
    return new Catalog(plan, enrolled, others, revokedSerials, fleetChanges, reserved);
  }
}
