package org.highwater.wire.frame;

import java.util.List;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;

/**
 * Ends a switch's frames for an epoch.
 *
 * @param planVersion of the plan that it measured the whole epoch by
 * @param bytes of all its records, exactly
 * @param sampling its rate is 1 if it saw every packet; 0 if it saw the epoch only in part, and
 *     must be left out
 * @param lists the ids of the versions of prefix lists that it measured by, and then those of its
 *     {@linkplain org.highwater.core.plan.ListReading alternatives}. It ran no query that uses any
 *     other list
 * @param secretVersion names the hash secret that it sampled pairs by
 * @param unknownFields the {@link UnknownFields} of some of its packets. It must be left out of the
 *     queries that read one
 * @param loss the packets that it could not read, but has counted
 */
public record EpochTrailer(
    long planVersion,
    long planBaseVersion,
    long bytes,
    long packets,
    InputSampling sampling,
    List<Long> lists,
    long secretVersion,
    int unknownFields,
    InputLoss loss) {
  /** Tells coordinators not to wait for this switch. */
  public static final EpochTrailer PARTIAL = new EpochTrailer(0, 0, 0, 0, 0);

  /** Of a switch that saw every field. */
  public EpochTrailer(
      long planVersion,
      long planBaseVersion,
      long bytes,
      long packets,
      InputSampling sampling,
      List<Long> lists,
      long secretVersion) {
    this(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        sampling,
        lists,
        secretVersion,
        UnknownFields.NONE,
        InputLoss.NONE);
  }

  /** With no sample lost, and packets of standard size. */
  public EpochTrailer(
      long planVersion, long planBaseVersion, long bytes, long packets, int samplingRate) {
    this(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        new InputSampling(
            samplingRate, samplingRate > 1 ? InputSampling.STANDARD_PACKET_BYTES : 0, 0, 0),
        List.of(),
        0);
  }

  public EpochTrailer withLists(List<Long> ids) {
    return new EpochTrailer(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        sampling,
        ids,
        secretVersion,
        unknownFields,
        loss);
  }

  public int samplingRate() {
    return sampling.rate();
  }

  public EpochTrailer withPlan(long version, long baseVersion) {
    return new EpochTrailer(
        version, baseVersion, bytes, packets, sampling, lists, secretVersion, unknownFields, loss);
  }

  public EpochTrailer withSecret(long version) {
    return new EpochTrailer(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        sampling,
        lists,
        version,
        unknownFields,
        loss);
  }

  public EpochTrailer withUnknownFields(int fields) {
    return new EpochTrailer(
        planVersion, planBaseVersion, bytes, packets, sampling, lists, secretVersion, fields, loss);
  }

  public EpochTrailer withLoss(InputLoss counted) {
    return new EpochTrailer(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        sampling,
        lists,
        secretVersion,
        unknownFields,
        counted);
  }

  public EpochTrailer withSampling(InputSampling other) {
    return new EpochTrailer(
        planVersion,
        planBaseVersion,
        bytes,
        packets,
        other,
        lists,
        secretVersion,
        unknownFields,
        loss);
  }

  public boolean isPartial() {
    return samplingRate() == 0;
  }
}
