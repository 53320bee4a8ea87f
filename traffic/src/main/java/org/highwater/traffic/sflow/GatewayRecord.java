package org.highwater.traffic.sflow;

import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.traffic.decode.MalformedInputException;

/** Reads the autonomous systems of a flow sample, from its record {@code extended_gateway}. */
public final class GatewayRecord {
  private static final int FORMAT = 1003;

  private GatewayRecord() {}

  /**
   * Gives them to the batch's last record. If the sample has no such record, or a damaged one, the
   * packet still counts, and lacks them.
   *
   * @param records at the number of the sample's records; it is left anywhere inside them
   */
  public static void read(Xdr records, RecordBatch one) {
    try {
      for (long left = records.u32(); left > 0; left--) {
        long format = records.u32();
        int outer = records.enter();
        if (format == FORMAT) {
          readSystems(records, one);
          return;
        }
        records.leave(outer);
      }
    } catch (MalformedInputException damaged) {
      // The switch is then left out of only the queries that read these fields.
    }
  }

  private static void readSystems(Xdr xdr, RecordBatch one) {
    long nextHopFamily = xdr.u32();
    xdr.skip(nextHopFamily == 0 ? 0 : nextHopFamily == 1 ? 4 : 16);
    // The router's own system is the destination's unless a path leads on from it.
    long destination = xdr.u32();
    long source = xdr.u32();
    xdr.u32(); // the peer that the packet came from
    for (long segments = xdr.u32(); segments > 0; segments--) {
      xdr.u32(); // a set or a sequence
      for (long systems = xdr.u32(); systems > 0; systems--) {
        destination = xdr.u32();
      }
    }
    one.setLast(Field.SRC_AS, source);
    one.setLast(Field.DST_AS, destination);
  }
}
