package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.catalog.Member;
import org.highwater.wire.message.LinkState;
import org.highwater.wire.message.LinkState.Absence;
import org.highwater.wire.message.LinkState.Log;
import org.highwater.wire.message.LinkState.Shortage;

/** Coordinators are named by single letters, so a set of them is a word. x and y do not vote. */
class MembershipViewTest {
  @Example
  void aCoordinatorThatFallsSilentIsOutAsSoonAsOnePeerNotices() {
    assertThat(view("abc", late("c", "a"))).isEqualTo("bc");
    assertThat(view("abc", late("a", "c"))).isEqualTo("ab");
    assertThat(view("abcde", late("c", "ab"), late("d", ""))).isEqualTo("cde");
  }

  @Example
  void aCoordinatorThatHearsNobodyLeavesItselfOut() {
    assertThat(view("abc", late("a", "bc"))).isEqualTo("bc");
  }

  @Example
  void ofTwoThatLoseOnlyEachOtherTheSameOneIsOutEverywhere() {
    assertThat(view("abc", late("a", "b"), late("b", "a"))).isEqualTo("ac");
  }

  @Example
  void aLossyCoordinatorIsFoundByItsSecondLateLink() {
    assertThat(view("abc", late("a", "c").addRecentlyLate("b"), late("c", ""))).isEqualTo("bc");
  }

  @Example
  void aCoordinatorWhoseLinkIsCrowdedDoesNotGetAHealthyPeerLeftOut() {
    assertThat(view("abc", late("a", "b"), late("b", ""))).isEqualTo("ac");
    assertThat(view("abc", late("a", "b").setLink(Shortage.BRIEF), late("b", ""))).isEqualTo("bc");
  }

  @Example
  void whenEveryLinkIsLateOnlyTheSilentAreOut() {
    assertThat(view("abc", late("a", "bc"), late("b", "c"))).isEqualTo("abc");
    assertThat(view("abc", late("a", "bc").addSilent("c"), late("b", "ac"))).isEqualTo("ab");
  }

  @Example
  void whenTooManyAreShortOfProcessorsOnlyTheSilentAreOut() {
    LinkState.Builder a = late("a", "c").setProcessors(Shortage.LASTING);

    assertThat(view("abc", a, late("b", ""))).isEqualTo("ab");
    assertThat(
            view(
                "abc",
                a,
                late("b", "").setProcessors(Shortage.LASTING).setAsksFor(Absence.HOLD_DOWN)))
        .isEqualTo("abc");
    assertThat(view("abc", a.addSilent("c"), late("b", "").setProcessors(Shortage.LASTING)))
        .isEqualTo("ab");
  }

  @Example
  void withoutAMajorityThereIsNoView() {
    assertThat(
            view(
                "abc",
                late("a", "bc").addSilent("b").addSilent("c"),
                late("b", "c").addSilent("c")))
        .isEmpty();
  }

  /** The third survivor has been paused, so its last statement is from before the deaths. */
  @Example
  void aPauseAfterTwoDeathsBringsNoDeadCoordinatorBack() {
    assertThat(
            view(
                "abcde",
                late("a", "cde").addSilent("d").addSilent("e"),
                late("b", "cde").addSilent("d").addSilent("e"),
                late("c", "")))
        .isEqualTo("abc");
  }

  @Example
  void aCoordinatorThatAsksToStayOutDoesSoUnlessItIsNeeded() {
    LinkState.Builder resting = late("a", "").setAsksFor(Absence.HOLD_DOWN);

    assertThat(view("abc", resting)).isEqualTo("bc");
    assertThat(view("abc", resting, late("b", "c"))).isEqualTo("ab");
    assertThat(view("abc", resting, late("b", "").setLog(Log.BEHIND))).isEqualTo("ac");
  }

  @Example
  void aHealthyCoordinatorThatLacksAProcessorDoesNotMakeWayForAFlappingOne() {
    assertThat(view("abc", late("b", "").setAsksFor(Absence.RELIEF))).isEqualTo("ac");
    assertThat(
            view(
                "abc",
                late("b", "").setAsksFor(Absence.RELIEF),
                late("c", "").setAsksFor(Absence.HOLD_DOWN)))
        .isEqualTo("ab");
    assertThat(
            view(
                "abc",
                late("b", "").setAsksFor(Absence.RELIEF),
                late("c", "").setAsksFor(Absence.RELIEF)))
        .isEqualTo("abc");
  }

  @Example
  void switchesAreToldOnlyOfExclusionsThatAMajorityShares() {
    MembershipView withoutB =
        new MembershipView(List.of("a", "c"), List.of("a", "c"), List.of("b"), false);
    LinkState beingCutOff = late("c", "b").addExcluded("b").build();

    assertThat(
            withoutB.excludedByMajority(
                members("abc"), List.of(beingCutOff, late("a", "").build())))
        .isEmpty();
    assertThat(
            withoutB.excludedByMajority(
                members("abc"), List.of(beingCutOff, late("a", "b").addExcluded("b").build())))
        .extracting(Member::name)
        .containsExactly("b");
  }

  @Example
  void afterAGeneralCongestionOneLateLinkExcludesNobody() {
    assertThat(view("abc", late("a", "b").addRecentlyLate("c"), late("b", "").addRecentlyLate("c")))
        .isEqualTo("abc");
  }

  @Example
  void aVoterWhoseLogIsStuckIsOutHoweverManyNonVotersAreDown() {
    assertThat(view("abcx", silent("a", "x").setLog(Log.BEHIND), silent("b", "x"))).isEqualTo("bc");
    assertThat(view("abcxy", silent("a", "xy").setLog(Log.BEHIND), silent("b", "xy")))
        .isEqualTo("bc");
  }

  @Example
  void aNonVoterWhoseLogIsStuckIsOutWhileAnyOtherNodeIsDown() {
    assertThat(view("abcxy", silent("a", "y"), silent("x", "y").setLog(Log.BEHIND)))
        .isEqualTo("abc");
    assertThat(view("abcx", silent("a", "c"), silent("x", "c").setLog(Log.BEHIND))).isEqualTo("ab");
  }

  @Example
  void aVoterThatTheMajorityNeedsStaysThoughItsLogIsStuck() {
    assertThat(view("abcx", silent("a", "c").setLog(Log.BEHIND), silent("x", "c")))
        .isEqualTo("abx");
  }

  @Example
  void onlyAggregatorsMergeAndOnlyVotersMakeTheMajority() {
    assertThat(view("uvwxy", late("u", ""))).isEqualTo("xy");
    assertThat(view("uvwxy", silent("u", "wx"), silent("v", "wx"), silent("y", "wx")))
        .isEqualTo("y");
    assertThat(view("uvwxy", silent("u", "vw"), silent("x", "vw"), silent("y", "vw"))).isEmpty();
  }

  @Example
  void theOnlyAggregatorStaysThoughItHasLostOneVoter() {
    assertThat(view("uvwx", silent("u", "x"), silent("x", "u"), late("v", ""), late("w", "")))
        .isEqualTo("x");
  }

  @Example
  void nonVotersThatAreDownAreNoSignOfCongestion() {
    assertThat(view("abcxy", silent("a", "xy"), silent("b", "xy"))).isEqualTo("abc");
    assertThat(view("abcxy", silent("a", "xy").addLate("c"), silent("b", "xy"))).isEqualTo("ab");
    assertThat(view("abcxy", late("a", "xy"), late("x", ""), late("y", ""), late("b", "xy")))
        .isEqualTo("abcxy");
  }

  @Property(seed = "1")
  void itHasAMajorityOfTheVotersAndNoSilentLinkWhicheverAreHeard(@ForAll long seed) {
    Random random = new Random(seed);
    String voters = "abcde".substring(0, 1 + random.nextInt(5));
    String all = voters + "xy";
    List<LinkState> states = new ArrayList<>();
    for (String name : all.split("")) {
      String peers = all.replace(name, "");
      int from = random.nextInt(peers.length());
      LinkState.Builder state =
          silent(name, random.nextInt(3) == 0 ? peers.substring(from) : "")
              .setLog(random.nextInt(3) == 0 ? Log.BEHIND : Log.CURRENT)
              .setAsksFor(random.nextInt(3) == 0 ? Absence.HOLD_DOWN : Absence.NO_ABSENCE);
      states.addAll(random.nextInt(3) == 0 ? List.of() : List.of(state.build()));
    }

    MembershipView view = MembershipView.of(members(all), states, List.of());

    long votes = view.members().stream().filter(voters::contains).count();
    assertThat(view.members().isEmpty() || 2 * votes > voters.length()).isTrue();
    assertThat(states)
        .filteredOn(state -> view.contains(state.getName()))
        .allMatch(state -> state.getSilentList().stream().noneMatch(view::contains));
  }

  @Property(seed = "1")
  void itIsAMajorityWithNoSilentLinkWhateverTheOrderOfTheNews(@ForAll long seed) {
    Random random = new Random(seed);
    String all = "abcdefg".substring(0, 3 + 2 * random.nextInt(3));
    List<LinkState> states = new ArrayList<>();
    for (String name : all.split("")) {
      LinkState.Builder state = late(name, "");
      state
          .setLog(random.nextInt(6) == 0 ? Log.BEHIND : Log.CURRENT)
          .setAsksForValue(random.nextBoolean() ? random.nextInt(3) : 0);
      for (String peer : all.replace(name, "").split("")) {
        int trouble = random.nextInt(4 * all.length());
        state.addAllSilent(trouble < 1 ? List.of(peer) : List.of());
        state.addAllLate(trouble < 2 ? List.of(peer) : List.of());
        state.addAllRecentlyLate(trouble < 4 ? List.of(peer) : List.of());
      }
      states.add(state.build());
    }

    List<String> fresh = List.of(all.substring(random.nextInt(3)).split(""));

    MembershipView view = MembershipView.of(members(all), states, fresh);

    Collections.shuffle(states, random);
    assertThat(MembershipView.of(members(all), states, fresh)).isEqualTo(view);
    assertThat(view.members().isEmpty() || 2 * view.members().size() > all.length()).isTrue();
    assertThat(states)
        .filteredOn(state -> view.contains(state.getName()))
        .allMatch(state -> state.getSilentList().stream().noneMatch(view::contains));
  }

  @Example
  void aWholeSiteIsOutAsSoonAsItsLinksAreLate() {
    MembershipView view = viewOfSites(linksToSiteZero(LinkState.Builder::addAllLate), 4);

    assertThat(view.congested()).isFalse();
    assertThat(view.blamed()).containsExactlyElementsOf(site(0, 4));
    assertThat(view.members()).hasSize(16);
  }

  @Example
  void aSiteThatHasJustReturnedIsNoSignOfCongestionAndRestsAsAWhole() {
    List<LinkState> states = linksToSiteZero((state, _) -> state);
    for (String name : site(0, 4)) {
      states.add(LinkState.newBuilder().setName(name).setAsksFor(Absence.HOLD_DOWN).build());
    }
    MembershipView view = viewOfSites(states, 4);

    assertThat(view.congested()).isFalse();
    assertThat(view.members()).hasSize(16).doesNotContainAnyElementsOf(site(0, 4));
  }

  @Example
  void lateLinksToTwoLargeSitesAreCongestion() {
    List<LinkState> states = new ArrayList<>();
    for (LinkState state : linksToSiteZero(LinkState.Builder::addAllLate)) {
      states.add(state.toBuilder().addAllLate(site(1, 4)).addAllRecentlyLate(site(1, 4)).build());
    }
    states.removeIf(state -> site(1, 4).contains(state.getName()));

    assertThat(viewOfSites(states, 4).congested()).isTrue();
  }

  /** They have 2^30 smallest covers. */
  @Example
  void sixtyCoordinatorsThatLoseEachOtherInPairsGetAView() {
    List<String> names =
        IntStream.range(0, 5).mapToObj(at -> site(at, 12)).flatMap(List::stream).toList();
    List<LinkState> states = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      String other = names.get(i ^ 1);
      states.add(
          LinkState.newBuilder()
              .setName(names.get(i))
              .addLate(other)
              .addRecentlyLate(other)
              .addSilent(other)
              .build());
    }
    MembershipView view = viewOfSites(states, 12);

    assertThat(view.members()).hasSize(30);
    assertThat(states)
        .allMatch(state -> view.contains(state.getName()) != view.contains(state.getSilent(0)));
  }

  /** What the other four sites of four say, if their links to the first were lately late. */
  private static List<LinkState> linksToSiteZero(
      BiFunction<LinkState.Builder, List<String>, LinkState.Builder> besides) {
    List<LinkState> states = new ArrayList<>();
    for (int at = 1; at < 5; at++) {
      for (String name : site(at, 4)) {
        LinkState.Builder state =
            LinkState.newBuilder().setName(name).addAllRecentlyLate(site(0, 4));
        states.add(besides.apply(state, site(0, 4)).build());
      }
    }
    return states;
  }

  private static List<String> site(int number, int size) {
    return IntStream.range(0, size).mapToObj(i -> "%d-%02d".formatted(number, i)).toList();
  }

  /** Of five sites, in each of which the first coordinator votes. */
  private static MembershipView viewOfSites(List<LinkState> states, int size) {
    List<Member> all = new ArrayList<>();
    for (int at = 0; at < 5; at++) {
      for (String name : site(at, size)) {
        all.add(
            new Member(name, name, name, name, name, name.endsWith("00"), true)
                .inSite("site" + at));
      }
    }
    return MembershipView.of(all, states, states.stream().map(LinkState::getName).toList());
  }

  private static LinkState.Builder late(String name, String peers) {
    List<String> names = peers.chars().mapToObj(Character::toString).toList();
    return LinkState.newBuilder().setName(name).addAllLate(names).addAllRecentlyLate(names);
  }

  private static LinkState.Builder silent(String name, String peers) {
    LinkState.Builder state = late(name, peers);
    return state.addAllSilent(state.getLateList());
  }

  private static String view(String all, LinkState.Builder... states) {
    List<LinkState> built = new ArrayList<>();
    List.of(states).forEach(state -> built.add(state.build()));
    List<String> fresh = built.stream().map(LinkState::getName).toList();
    return String.join("", MembershipView.of(members(all), built, fresh).members());
  }

  private static List<Member> members(String all) {
    return all.chars()
        .mapToObj(Character::toString)
        .map(
            name ->
                new Member(
                    name, name, name, name, name, !"xy".contains(name), !"uvw".contains(name)))
        .toList();
  }
}
