package org.highwater.aggregation.kept;

import com.google.protobuf.ByteString;
import org.highwater.aggregation.rows.Senders;
import org.highwater.wire.message.Scan;

/** A scanner's last sketch of one partition. It bounds the keys of {@code senders} from above. */
public record SentSketch(Scan scan, Senders senders, RowMark mark, ByteString buckets) {
  /** Whether a merge can add its other senders to it. */
  public boolean suits(Scan next, Senders counted) {
    return next.getPartitions() == scan.getPartitions()
        && next.getBuckets() == scan.getBuckets()
        && next.getCutoff() == scan.getCutoff()
        && next.getLevel() == scan.getLevel()
        && counted.containsAll(senders);
  }
}
