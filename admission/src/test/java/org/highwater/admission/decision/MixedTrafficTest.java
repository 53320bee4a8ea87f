package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/** The envelope of a distinct count of a customer's visitors, who open one connection each. */
class MixedTrafficTest {
  private static final int VISITORS = 20_000;
  private static final String OF_THE_CUSTOMER =
      "SELECT dst_ip WHERE dst_ip IN (10.1.0.0/16) HAVING COUNT(DISTINCT src_ip) > 500 WITHIN 25%";
  private static final String OF_ALL =
      "SELECT dst_ip HAVING COUNT(DISTINCT src_ip/17) > 500 WITHIN 25%";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itCoversTheVisitorsAlone() {
    assertThat(envelopeBeside(0, 0, this::visit, OF_THE_CUSTOMER)).isGreaterThanOrEqualTo(VISITORS);
    assertThat(envelopeBeside(0, 0, this::visit, OF_ALL)).isGreaterThanOrEqualTo(VISITORS);
  }

  @Test
  void itCoversThemBesideAScanOfOtherHostsPorts() {
    Supplier<SampledRecord> probe =
        () ->
            flow(
                0x64000001L, 0x0a000000L + random.nextInt(8), 40_000, random.nextInt(1, 65_536), 2);
    assertThat(envelopeBeside(160_000, 8, probe, OF_THE_CUSTOMER)).isGreaterThanOrEqualTo(VISITORS);
  }

  @Test
  void itCoversThemBesideHostsWithManyConnections() {
    Supplier<SampledRecord> connection =
        () -> {
          int host = random.nextInt(500);
          return flow(
              0x64000000L + host,
              0x0a000000L + host % 50 * 256L,
              random.nextInt(1_024, 65_536),
              443,
              16);
        };
    assertThat(envelopeBeside(190_000, 500, connection, OF_ALL)).isGreaterThanOrEqualTo(VISITORS);
  }

  /** One switch carries the visitors and so many other flows, of one record each. */
  private double envelopeBeside(
      int others, int theirAddressPairs, Supplier<SampledRecord> other, String query) {
    long flows = (long) VISITORS + others;
    TestNetwork network = new TestNetwork(AdmissionSettings.withHeadroom(2), 1);
    network.carry(
        device -> {
          TrafficStats plain = network.stats(device, flows, 0, 1);
          List<SampledRecord> sample =
              Stream.generate(() -> random.nextLong(flows) < VISITORS ? visit() : other.get())
                  .limit(Budgets.sampleSize(flows, 1))
                  .toList();
          return new TrafficStats(
              device,
              plain.epoch(),
              plain.planVersion(),
              flows,
              flows,
              plain.bytes(),
              sample,
              sample,
              List.of(),
              flows,
              VISITORS + theirAddressPairs,
              0,
              0,
              0,
              0,
              0,
              plain.input(),
              0,
              false);
        });
    return network.assess(QueryText.parse(query)).envelope().total();
  }

  private SampledRecord visit() {
    return flow(
        random.nextLong(1L << 32),
        0x0a010000L + random.nextInt(1 << 16),
        random.nextInt(1_024, 65_536),
        443,
        16);
  }

  private static SampledRecord flow(long src, long dst, int srcPort, int dstPort, int tcpFlags) {
    return new SampledRecord(
        0,
        src,
        0,
        dst,
        Header.of(false, srcPort, dstPort, 6, tcpFlags),
        1,
        TestNetwork.RECORD_BYTES);
  }
}
