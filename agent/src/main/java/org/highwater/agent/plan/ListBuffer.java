package org.highwater.agent.plan;

import com.google.protobuf.ByteString;
import org.highwater.core.list.PrefixList;
import org.jspecify.annotations.Nullable;

/** The bytes of one version of a prefix list, held once however many switches share the process. */
public final class ListBuffer {
  private final byte[] bytes;
  private @Nullable PrefixList list;

  ListBuffer(int size) {
    bytes = new byte[size];
  }

  public int size() {
    return bytes.length;
  }

  public synchronized void write(int offset, ByteString data) {
    if (list == null) {
      data.copyTo(bytes, offset);
    }
  }

  /** Once every byte has been written. */
  public synchronized PrefixList list() {
    if (list == null) {
      list = PrefixList.decode(bytes);
    }
    return list;
  }
}
