package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.highwater.wire.codec.ByteSink;

/** Entries written into as many sinks as it takes for each to fit a message. */
final class MessageSplitter {
  static final int FULL_BYTES = 1 << 20;

  final List<ByteSink> sinks = new ArrayList<>();

  /** Where the next entry goes, which must itself be small beside a message. */
  ByteSink next() {
    if (sinks.isEmpty() || sinks.get(sinks.size() - 1).size() >= FULL_BYTES) {
      sinks.add(new ByteSink());
    }
    return sinks.get(sinks.size() - 1);
  }

  /** Not copies, so nothing more may be written. */
  List<ByteString> toByteStrings() {
    return sinks.stream()
        .map(sink -> UnsafeByteOperations.unsafeWrap(sink.array(), 0, sink.size()))
        .toList();
  }
}
