package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator on a file system of 128 MB, most of which something else takes. */
@Timeout(300)
class FullDiskIT {
  private static final long DISK_BYTES = 128 << 20;
  private static final long RESERVE_BYTES = DISK_BYTES / 4;
  private static final int RETENTION_MS = 70_000;
  private static final int SOURCES = 6_000;
  private static final String QUERY =
      """
      {"key": ["src_ip"], "measure": "bytes", "threshold": {"absolute": 1000000}, "epsilon": 0.2}
      """;

  @TempDir Path directory;
  private Path disk;

  @BeforeEach
  void mount() throws Exception {
    disk = Files.createDirectory(directory.resolve("disk"));
    Shell.start("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", disk).succeeds();
  }

  @AfterEach
  void unmount() throws Exception {
    Shell.start("umount", "--lazy", disk).succeeds();
  }

  @Test
  void answersLastTheirRetentionAndThenMakeRoomForThoseThatWaited() throws Exception {
    Path traces = Files.createDirectory(directory.resolve("traces"));
    Path trace = Files.createFile(traces.resolve("switch-0.ipfix"));
    LabSpec spec =
        new LabSpec(disk.resolve("lab"), new SwitchTraffic.Replayed(traces, 0))
            .coordinators(1)
            .lightLoad()
            .retentionSeconds(RETENTION_MS / 1_000);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      URI api = cluster.apis().get(0);
      Request submit = Request.post("/v1/queries", new JsonMapper().readTree(QUERY));
      Reader reader =
          new Reader(
              client,
              client.query(client.sendTo(api, submit).orThrow().json().path("id").asText()));
      // Only an idle network admits a query with so many keys, so the traffic begins now.
      cluster.kill("switch-0");
      writeTraffic(trace);
      cluster.restart("switch-0");
      cluster.awaitHealthy();
      long first = reader.nextEpoch();

      fillUntil(client, "no_new_queries", RESERVE_BYTES * 14 / 10);
      Request another = Request.post("/v1/queries", new JsonMapper().readTree(QUERY));
      assertThat(client.sendTo(api, another).status()).isEqualTo(503);
      Answer oldest = reader.answer(first);
      assertThat(reader.answer(first + 10).keys()).hasSizeGreaterThan(SOURCES / 2);

      fillUntil(client, "no_answers", RESERVE_BYTES / 2);
      await("epochs that wait", () -> status(client).path("unpublished_epochs").asLong() > 1);
      long waiting = status(client).path("newest_published_epoch").asLong() + 1;

      Request read = Request.get("/v1/queries/" + reader.query().id() + "/answers/" + first);
      await("its expiry", () -> client.sendTo(api, read).status() == 410);
      assertThat(System.currentTimeMillis()).isGreaterThan(oldest.publishedAtMs() + RETENTION_MS);

      // The answers that are now expiring free several times what is then lacking.
      leaveFree(RESERVE_BYTES - 150_000);
      assertThat(reader.answer(waiting).keys()).hasSizeGreaterThan(SOURCES / 2);

      leaveFree(2 * RESERVE_BYTES);
      long last = reader.presentEpoch() - 1;
      for (long epoch = waiting; epoch <= last; epoch++) {
        assertThat(reader.answer(epoch).keys()).hasSizeGreaterThan(SOURCES / 2);
      }
    }
  }

  private void fillUntil(HighwaterClient client, String room, long freeBytes) throws Exception {
    leaveFree(freeBytes);
    await(room, () -> status(client).path("disk_room").asText().equals(room));
  }

  private void leaveFree(long bytes) throws IOException {
    long excess = disk.toFile().getUsableSpace() - bytes;
    try (FileChannel ballast =
        FileChannel.open(
            disk.resolve("ballast"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (excess > 0) {
        ballast.write(ByteBuffer.allocate((int) excess));
      } else {
        ballast.truncate(ballast.size() + excess);
      }
    }
  }

  private static JsonNode status(HighwaterClient client) {
    return client.call(Request.get("/v1/status"));
  }

  /** Every source is above the threshold in every epoch, and the addresses do not compress. */
  private static void writeTraffic(Path trace) throws IOException {
    Files.delete(trace);
    SplittableRandom random = new SplittableRandom(1);
    long header = Header.of(true, 9, 53, 17, 0);
    long first = Epochs.at(System.currentTimeMillis());
    try (IpfixWriter writer = IpfixWriter.create(trace)) {
      RecordBatch batch = new RecordBatch();
      for (long epoch = first; epoch < first + 30; epoch++) {
        for (int source = 0; source < SOURCES; source++) {
          batch.size = 0;
          long atMs = Epochs.startMs(epoch) + source / 4;
          batch.add(atMs, random.nextLong(), random.nextLong(), 0, 1, header, 2_000, 1_500_000);
          writer.write(batch);
        }
      }
    }
  }
}
