package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.Witnesses;
import org.highwater.consensus.seats.Seats;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The real {@link Recovery} of a rebooted node a, given one poll's answers at a time. */
class TwoPollsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3, 1);
  private final SimulatedMachine machineOfB = cluster.machines.get(1);
  private Peer a;
  private Peer b;
  private Peer c;

  private record Peer(SimulatedMachine machine, Seats seats, Recovery recovery) {
    NodeStatus status() throws IOException {
      return recovery.status(machine.contents(), LogPosition.NONE, false);
    }

    void poll(Peer... others) throws IOException {
      NodeStatus self = status();
      List<NodeStatus> replies = new ArrayList<>();
      for (Peer other : others) {
        other.seats.learn(self.table());
        replies.add(other.status());
      }
      recovery.onPoll(self, replies, OptionalLong.empty());
    }
  }

  @BeforeEach
  void rebootAndClaim() throws IOException {
    cluster.machines.forEach(SimulatedMachine::kill);
    cluster.machines.get(0).powerOff();
    cluster.run(2 * Seats.HEARD_FOR_MS);
    a = start(cluster.machines.get(0));
    b = start(machineOfB);
    c = start(cluster.machines.get(2));
    a.poll(b, c);
  }

  @Test
  void theFirstAnswersMakeTheRunDurableAndOnlyTheSecondAdmit() throws IOException {
    a.poll(b, c);
    assertThat(machineOfB.seatTable().runs()).contains(a.seats().run());
    assertThat(a.recovery().stage()).isEqualTo(Stage.CLAIMING);

    a.poll(b, c);
    assertThat(a.recovery().stage()).isEqualTo(Stage.ADMITTED);
  }

  @Test
  void aSecondAnswerFromAnotherRunIsAFirst() throws IOException {
    a.poll(b, c);
    machineOfB.powerOff();
    b = start(machineOfB);
    b.poll(a, c);

    a.poll(b, c);
    assertThat(a.recovery().stage()).isEqualTo(Stage.CLAIMING);
    a.poll(b, c);
    assertThat(a.recovery().stage()).isEqualTo(Stage.ADMITTED);
  }

  @Test
  void aRecoveringNodeEntersTheHighestTermHeardWithItsVoteSpent() throws IOException {
    machineOfB.vote(99, "");
    a.poll(b, c);
    a.poll(b, c);
    a.recovery().startRaft();

    assertThat(a.machine().disk.term()).isEqualTo(99);
    assertThat(a.machine().disk.vote()).isNotEmpty().isNotIn(cluster.seats());
  }

  private Peer start(SimulatedMachine machine) throws IOException {
    Seats seats = new Seats(machine.name, machine.clock);
    Recovery recovery =
        new Recovery(
            "",
            Set.copyOf(cluster.seats()),
            seats,
            new DurabilityMark(machine),
            machine,
            Witnesses.NONE,
            cluster.random);
    recovery.inspect();
    return new Peer(machine, seats, recovery);
  }
}
