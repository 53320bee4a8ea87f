package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Member;
import org.highwater.wire.message.PeerHeartbeat;
import org.junit.jupiter.api.Test;

class VotersDisksTest {
  private static final List<Member> VOTERS =
      Stream.of("a", "b", "c").map(name -> new Member(name, "", "", "", "", true)).toList();

  /** L-108 and PF-307. */
  @Test
  void theLeadIsGivenUpOnlyIfAnySuccessorHasMoreRoom() {
    VotersDisks a = new VotersDisks("a");
    a.count(VOTERS, name -> true, name -> true);
    assertThat(a.othersHaveMoreRoom()).isFalse();

    a.setOwn(DiskRoom.NO_ANSWERS);
    a.count(VOTERS, name -> true, name -> true);
    assertThat(a.othersHaveMoreRoom()).isTrue();

    // A follower that waits for its copy has not joined the others yet.
    a.count(VOTERS, name -> !name.equals("c"), name -> true);
    assertThat(a.othersHaveMoreRoom()).isTrue();

    a.count(VOTERS, name -> !name.equals("c"), name -> !name.equals("b"));
    assertThat(a.othersHaveMoreRoom()).isFalse();

    PeerHeartbeat.Builder asShort = PeerHeartbeat.newBuilder();
    a.describe(asShort);
    a.hear("b", asShort.build());
    a.count(VOTERS, name -> true, name -> true);
    assertThat(a.othersHaveMoreRoom()).isFalse();
  }
}
