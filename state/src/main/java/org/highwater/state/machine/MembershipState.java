package org.highwater.state.machine;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.highwater.core.revocation.Revocation;
import org.highwater.state.message.DeviceName;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.MemberSite;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.message.SavedMember;
import org.highwater.wire.tls.WireVersion;

/**
 * The cluster's coordinators, its enrolled switches and their names, and the revoked certificates.
 */
public final class MembershipState {
  /** More than the voters of any cluster, all of which could be waiting to leave the log. */
  private static final int REMOVED_KEPT = 16;

  private final SortedMap<String, SavedMember> members = new TreeMap<>();
  private DeviceSet enrolled;
  private DeviceSet enrolledBeforeUse;
  private DeviceSet retiredBeforeUse;
  private FleetChanges fleetChanges;

  /** Replaced at each change, so that any thread may read it. */
  private volatile Map<Integer, String> deviceNames = Map.of();

  private volatile List<Member> removed;

  private volatile Set<BigInteger> revokedSerials = Set.of();

  private volatile List<Revocation> signedRevocations = List.of();
  private volatile List<MemberCertificate> certificates;

  private volatile int wireVersion = WireVersion.FIRST;

  MembershipState(SavedCluster saved) {
    raiseWireVersion(saved.getWireVersion());
    certificates = saved.getCertificatesList();
    removed = saved.getRemovedMembersList().stream().map(MembershipState::member).toList();
    saved.getMembersList().forEach(member -> members.put(member.getName(), member));
    List<Long> changesMs = new ArrayList<>(saved.getEarlierFleetChangesMsList());
    changesMs.add(saved.getFleetChangedMs());
    fleetChanges = new FleetChanges(changesMs.stream().filter(ms -> ms != 0).toList());
    enrolledBeforeUse = DeviceSet.parse(saved.getEnrolledBeforeUse());
    retiredBeforeUse = DeviceSet.parse(saved.getRetiredBeforeUse());
    restore(saved);
  }

  /** The members stay, since a restored cluster may run on other machines. */
  void restore(SavedCluster saved) {
    enrolled = DeviceSet.parse(saved.getEnrolled());
    deviceNames = Map.of();
    name(saved.getDeviceNamesList());
    revokeAsIn(saved);
  }

  /**
   * Lets a removal revoke what a member used before a restore. The addresses are left out, so that
   * a restore on other machines does not revoke the certificates of a cluster that still runs.
   */
  void restoreCertificates(SavedCluster saved) {
    Stream<MemberCertificate> earlier =
        saved.getCertificatesList().stream().map(one -> one.toBuilder().clearLog().build());
    certificates = Stream.concat(certificates.stream(), earlier).distinct().toList();
  }

  /** Restores a backup, except where this cluster has enrolled, retired or named a switch. */
  void restoreBeneathOwnChanges(SavedCluster saved) {
    Map<Integer, String> ownNames = deviceNames;
    Set<String> taken = Set.copyOf(ownNames.values());
    restore(saved);
    enrolled = enrolled.plus(enrolledBeforeUse).minus(retiredBeforeUse);
    SortedMap<Integer, String> names = new TreeMap<>(deviceNames);
    names.values().removeIf(taken::contains);
    names.putAll(ownNames);
    deviceNames = Collections.unmodifiableSortedMap(names);
  }

  /** Notes an enrolment or a retirement that a restore may still follow. */
  void noteBeforeUse(String enrolledIds, String retiredIds) {
    DeviceSet more = DeviceSet.parse(enrolledIds);
    DeviceSet fewer = DeviceSet.parse(retiredIds);
    enrolledBeforeUse = enrolledBeforeUse.plus(more).minus(fewer);
    retiredBeforeUse = retiredBeforeUse.plus(fewer).minus(more);
  }

  void forgetChangesBeforeUse() {
    enrolledBeforeUse = DeviceSet.EMPTY;
    retiredBeforeUse = DeviceSet.EMPTY;
  }

  int wireVersion() {
    return wireVersion;
  }

  void raiseWireVersion(int version) {
    wireVersion = Math.max(wireVersion, version);
  }

  DeviceSet enrolled() {
    return enrolled;
  }

  FleetChanges fleetChanges() {
    return fleetChanges;
  }

  /**
   * @param keepsEarlier false for a command of a release that kept only the newest change, so that
   *     its log has the same effect as its snapshots
   */
  void noteFleetChange(long nowMs, long oldestEpoch, boolean keepsEarlier) {
    FleetChanges next = fleetChanges.plus(nowMs, oldestEpoch);
    fleetChanges = keepsEarlier ? next : next.onlyNewest();
  }

  /** Later changes would follow one that is still to come, and no answer need know of those. */
  void bringFleetChangesForward(long nowMs, long oldestEpoch) {
    if (fleetChanges.newestMs() > nowMs) {
      fleetChanges =
          new FleetChanges(fleetChanges.timesMs().stream().filter(ms -> ms < nowMs).toList())
              .plus(nowMs, oldestEpoch);
    }
  }

  int aggregators() {
    return (int) members.values().stream().filter(one -> !one.getTakesNoReports()).count();
  }

  Map<Integer, String> deviceNames() {
    return deviceNames;
  }

  /** A switch keeps its name while it is retired, and may get one before it is enrolled. */
  void name(List<DeviceName> changes) {
    SortedMap<Integer, String> next = new TreeMap<>(deviceNames);
    changes.forEach(change -> next.put(change.getId(), change.getName()));
    next.values().removeIf(String::isEmpty);
    Map<String, Integer> ids = new HashMap<>();
    next.forEach(
        (id, name) -> {
          Integer other = ids.put(name, id);
          if (other != null) {
            throw new CommandRejectedException(
                Code.CONFLICT, "switches " + other + " and " + id + " would both be named " + name);
          }
        });
    deviceNames = Collections.unmodifiableSortedMap(next);
  }

  void enrol(String ids) {
    enrolled = enrolled.plus(DeviceSet.parse(ids));
  }

  void retire(String ids) {
    enrolled = enrolled.minus(DeviceSet.parse(ids));
  }

  Set<BigInteger> revokedSerials() {
    return revokedSerials;
  }

  void revoke(List<String> serials) {
    Set<BigInteger> more = new HashSet<>(revokedSerials);
    serials.forEach(serial -> more.add(new BigInteger(serial, 16)));
    revokedSerials = Set.copyOf(more);
  }

  /** By rising serial number. */
  List<Revocation> signedRevocations() {
    return signedRevocations;
  }

  /** The sender has checked the signatures, and so does each node before it passes one on. */
  void revokeSigned(List<String> lines) {
    if (!lines.isEmpty()) {
      SortedMap<BigInteger, Revocation> all = new TreeMap<>();
      Stream.concat(signedRevocations.stream(), parse(lines))
          .forEach(one -> all.put(one.serial(), one));
      revoke(parse(lines).map(Revocation::hex).toList());
      signedRevocations = List.copyOf(all.values());
    }
  }

  private static Stream<Revocation> parse(List<String> lines) {
    return lines.stream().flatMap(line -> Revocation.parseSigned(line).stream());
  }

  void revokeAsIn(SavedCluster saved) {
    revoke(saved.getRevokedSerialsList());
    revokeSigned(saved.getSignedRevocationsList());
  }

  /** Adds revocations to a state that is yet to be restored or founded. */
  public static SavedCluster withRevocations(SavedCluster saved, Collection<Revocation> more) {
    return saved.toBuilder()
        .addAllRevokedSerials(more.stream().map(Revocation::hex).toList())
        .addAllSignedRevocations(
            more.stream().filter(Revocation::isSigned).map(Revocation::line).toList())
        .build();
  }

  void put(SavedMember member) {
    if (!member.getVoter()) {
      requireVoterBesides(member.getName());
    }
    if (member.getTakesNoReports()) {
      requireAggregatorBesides(member.getName());
    }
    for (SavedMember other : members.values()) {
      if (!other.getName().equals(member.getName()) && other.getLog().equals(member.getLog())) {
        throw new CommandRejectedException(
            Code.CONFLICT, other.getName() + " already has " + member.getLog());
      }
    }
    // Only the member itself says where it is.
    String site = members.getOrDefault(member.getName(), member).getSite();
    members.put(member.getName(), member.toBuilder().setSite(site).build());
  }

  void note(MemberSite named) {
    members.computeIfPresent(
        named.getName(),
        (_, member) -> member.toBuilder().setSite(savedSite(named.getSite())).build());
  }

  private static String savedSite(String site) {
    return site.equals(Member.DEFAULT_SITE) ? "" : site;
  }

  void replaceMembers(List<SavedMember> next) {
    members.clear();
    removed = List.of();
    next.forEach(member -> members.put(member.getName(), member));
  }

  /** Other members stay without a vote, unless one of these has taken their address. */
  void replaceVoters(List<SavedMember> listed) {
    Stream<SavedMember> others =
        members.values().stream()
            .filter(old -> listed.stream().noneMatch(one -> one.getLog().equals(old.getLog())))
            .map(old -> old.toBuilder().setVoter(false).build());
    replaceMembers(Stream.concat(others, listed.stream()).toList());
  }

  List<MemberCertificate> certificates() {
    return certificates;
  }

  /**
   * Records a member's certificate. A new certificate at a new address means that its machine was
   * replaced, so those of the old machine are revoked. Returns whether that happened.
   */
  boolean note(MemberCertificate used) {
    if (!members.containsKey(used.getName())
        || certificates.contains(used)
        || revokedSerials.contains(new BigInteger(used.getSerial(), 16))) {
      return false;
    }
    List<MemberCertificate> earlier =
        certificatesOf(used.getName()).stream().filter(one -> !one.getLog().isEmpty()).toList();
    boolean isReplaced =
        !earlier.isEmpty()
            && earlier.stream()
                .noneMatch(
                    one ->
                        one.getSerial().equals(used.getSerial())
                            || one.getLog().equals(used.getLog()));
    if (isReplaced) {
      revokeCertificatesOf(used.getName());
    }
    certificates = Stream.concat(certificates.stream(), Stream.of(used)).toList();
    return isReplaced;
  }

  List<MemberCertificate> certificatesOf(String name) {
    return certificates.stream().filter(one -> one.getName().equals(name)).toList();
  }

  private void revokeCertificatesOf(String name) {
    revoke(certificatesOf(name).stream().map(MemberCertificate::getSerial).toList());
    certificates = certificates.stream().filter(one -> !one.getName().equals(name)).toList();
  }

  /**
   * @param signed the authority's revocations of that member's certificates
   * @param needsSignatures false for a command of a release that had none
   */
  void remove(String name, List<String> signed, boolean needsSignatures) {
    requireVoterBesides(name);
    requireAggregatorBesides(name);
    if (needsSignatures) {
      requireSignedRevocations(name, signed);
    }
    revokeSigned(signed);
    revokeCertificatesOf(name);
    SavedMember leaving = members.remove(name);
    if (leaving != null) {
      List<Member> next = new ArrayList<>(removed);
      next.removeIf(member -> member.name().equals(name));
      next.add(member(leaving));
      removed = List.copyOf(next.subList(Math.max(0, next.size() - REMOVED_KEPT), next.size()));
    }
  }

  List<Member> removed() {
    return removed;
  }

  /**
   * @param alsoRevoked what this node knows from outside the state
   */
  Catalog catalog(Plan plan, Map<Long, Cost> reservedCosts, Set<BigInteger> alsoRevoked) {
    Set<BigInteger> revoked = new HashSet<>(revokedSerials);
    revoked.addAll(alsoRevoked);
    return new Catalog(
        plan,
        enrolled,
        members.values().stream().map(MembershipState::member).toList(),
        Set.copyOf(revoked),
        fleetChanges,
        reservedCosts);
  }

  SavedCluster save() {
    return SavedCluster.newBuilder()
        .setEnrolled(enrolled.toString())
        .setWireVersion(wireVersion)
        .setEnrolledBeforeUse(enrolledBeforeUse.toString())
        .setRetiredBeforeUse(retiredBeforeUse.toString())
        .setFleetChangedMs(fleetChanges.newestMs())
        .addAllEarlierFleetChangesMs(
            fleetChanges.timesMs().stream().filter(ms -> ms < fleetChanges.newestMs()).toList())
        .addAllDeviceNames(
            deviceNames.entrySet().stream()
                .map(
                    named ->
                        DeviceName.newBuilder()
                            .setId(named.getKey())
                            .setName(named.getValue())
                            .build())
                .toList())
        .addAllMembers(members.values())
        .addAllCertificates(certificates)
        .addAllRemovedMembers(removed.stream().map(MembershipState::saved).toList())
        .addAllSignedRevocations(signedRevocations.stream().map(Revocation::line).toList())
        .addAllRevokedSerials(
            revokedSerials.stream().sorted().map(serial -> serial.toString(16)).toList())
        .build();
  }

  public static SavedMember saved(Member member) {
    return SavedMember.newBuilder()
        .setName(member.name())
        .setLog(member.logAddress())
        .setPeer(member.peerAddress())
        .setSwitches(member.switchAddress())
        .setApi(member.api())
        .setVoter(member.voter())
        .setTakesNoReports(!member.aggregator())
        .setSite(savedSite(member.site()))
        .build();
  }

  private static Member member(SavedMember saved) {
    return new Member(
        saved.getName(),
        saved.getLog(),
        saved.getPeer(),
        saved.getSwitches(),
        saved.getApi(),
        saved.getVoter(),
        !saved.getTakesNoReports(),
        saved.getSite().isEmpty() ? Member.DEFAULT_SITE : saved.getSite());
  }

  /** Without them the switches would go on trusting the member that was removed. */
  private void requireSignedRevocations(String name, List<String> offered) {
    List<String> signed =
        Stream.concat(signedRevocations.stream(), parse(offered)).map(Revocation::hex).toList();
    for (MemberCertificate used : certificatesOf(name)) {
      if (!signed.contains(used.getSerial())) {
        throw new CommandRejectedException(
            Code.CONFLICT,
            "removing %s needs the authority's revocation of its certificate %s. Run \"highwater members remove %s --dir DIR\" where ca.key is"
                .formatted(name, used.getSerial(), name));
      }
    }
  }

  private void requireVoterBesides(String name) {
    if (members.values().stream().noneMatch(one -> one.getVoter() && !one.getName().equals(name))) {
      throw new CommandRejectedException(Code.CONFLICT, name + " is the last voter");
    }
  }

  private void requireAggregatorBesides(String name) {
    if (members.values().stream()
        .allMatch(one -> one.getTakesNoReports() || one.getName().equals(name))) {
      throw new CommandRejectedException(Code.CONFLICT, name + " is the last aggregator");
    }
  }
}
