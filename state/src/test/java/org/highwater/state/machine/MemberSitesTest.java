package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.highwater.state.message.MemberSite;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.message.SavedMember;
import org.junit.jupiter.api.Test;

class MemberSitesTest {
  private static final SavedMember WITHOUT_SITE =
      SavedMember.newBuilder().setName("a").setLog("a:1").setVoter(true).build();

  private final MembershipState members =
      new MembershipState(SavedCluster.newBuilder().addMembers(WITHOUT_SITE).build());

  @Test
  void aMemberThatAnEarlierReleaseSavedIsInTheDefaultSiteAndIsSavedAsItWas() {
    members.put(WITHOUT_SITE);

    assertThat(siteIn(members)).isEqualTo(Member.DEFAULT_SITE);
    assertThat(members.save().getMembersList()).containsExactly(WITHOUT_SITE);
  }

  @Test
  void aMembersSiteOutlastsAChangeOfItsAddressesAndASnapshot() {
    members.note(MemberSite.newBuilder().setName("a").setSite("fra").build());
    members.note(MemberSite.newBuilder().setName("stranger").setSite("lon").build());
    members.put(WITHOUT_SITE.toBuilder().setLog("elsewhere:1").build());

    assertThat(siteIn(new MembershipState(members.save()))).isEqualTo("fra");
    assertThat(members.save().getMembersCount()).isEqualTo(1);
  }

  private static String siteIn(MembershipState state) {
    return state.catalog(Plan.NONE, Map.of(), Set.of()).siteOf("a");
  }
}
