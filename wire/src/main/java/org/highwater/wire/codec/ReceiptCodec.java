package org.highwater.wire.codec;

import org.highwater.core.catalog.Receipt;
import org.highwater.wire.message.ReceiptMessage;

/** Converts a {@link Receipt} to and from its message. */
public final class ReceiptCodec {
  private ReceiptCodec() {}

  public static ReceiptMessage write(Receipt receipt) {
    return ReceiptMessage.newBuilder()
        .setCluster(receipt.cluster())
        .setTerm(receipt.term())
        .setIndex(receipt.index())
        .addAllTrail(receipt.trail())
        .build();
  }

  public static Receipt read(ReceiptMessage message) {
    return new Receipt(
        message.getCluster(), message.getTerm(), message.getIndex(), message.getTrailList());
  }
}
