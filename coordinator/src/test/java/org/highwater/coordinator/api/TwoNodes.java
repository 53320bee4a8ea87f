package org.highwater.coordinator.api;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.config.ApiConfig;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.MembershipState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.SavedCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two coordinators. Each lags behind what the other commits until it asks to catch up. */
@Timeout(120)
abstract class TwoNodes {
  static final int REQUESTS_PER_SECOND = 10;
  static final int STREAMS_PER_TOKEN = 2;
  static final ApiConfig PLAIN =
      new ApiConfig(
          new InetSocketAddress("127.0.0.1", 0),
          null,
          null,
          4_096,
          REQUESTS_PER_SECOND,
          STREAMS_PER_TOKEN,
          4_096,
          null);

  @TempDir Path directory;
  final StillFleet fleet = new StillFleet();
  final List<byte[]> committed = new ArrayList<>();
  Node a;
  Node b;

  @BeforeEach
  void start() throws IOException {

    a = new Node(directory, "a", committed, fleet, PLAIN);
    b = new Node(directory, "b", committed, fleet, PLAIN);
  }

  @AfterEach
  void stop() throws IOException {
    a.close();
    b.close();
  }

  /** The only node of another cluster, which has yet to finalize its upgrade from 0.2.0. */
  Node beforeFinalize(String folder) throws IOException {
    Form.Builder form =
        Form.newBuilder()
            .setUnixMs(fleet.nowMs)
            .setAdminTokenSha256(Secrets.sha256(Node.ADMIN))
            .setCluster(
                SavedCluster.newBuilder()
                    .setEnrolled("0-15")
                    .addMembers(
                        MembershipState.saved(a.backend.config().coordinators().getFirst())));
    List<byte[]> committed = new ArrayList<>();
    committed.add(Command.newBuilder().setForm(form).build().toByteArray());
    return new Node(directory.resolve(folder), "a", committed, fleet, PLAIN);
  }

  void passEpochs(int count) {
    for (int i = 0; i < count; i++) {
      fleet.nowMs += Epochs.LENGTH_MS;
      a.periodicCommands.run();
    }
  }
}
