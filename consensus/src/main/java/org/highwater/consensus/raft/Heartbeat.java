package org.highwater.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/**
 * Raft's empty request, with what a follower needs to know whether it is in touch.
 *
 * @param quorumNanos a moment on the <em>follower's</em> clock at or after which the leader heard
 *     from a majority. It derives from the follower's last reply, so a heartbeat that sat in a
 *     buffer during a freeze, or that crosses a one-way cut, proves nothing new.
 */
record Heartbeat(AppendEntriesRequestProto request, long commit, long quorumNanos) {
  public static final long NEVER = Long.MIN_VALUE;

  /** Whether the follower accepts this leader, its term, and its clock. */
  record Reply(boolean accepted, long term, long clockNanos) {
    static Reply decode(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return new Reply(in.get() != 0, in.getLong(), in.getLong());
    }

    byte[] encode() {
      ByteBuffer out = ByteBuffer.allocate(17).put((byte) (accepted ? 1 : 0));
      return out.putLong(term).putLong(clockNanos).array();
    }
  }

  static Heartbeat decode(byte[] bytes) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    long commit = in.getLong();
    long quorumNanos = in.getLong();
    return new Heartbeat(AppendEntriesRequestProto.parseFrom(in), commit, quorumNanos);
  }

  byte[] encode() {
    byte[] raft = request.toByteArray();
    ByteBuffer out = ByteBuffer.allocate(16 + raft.length);
    return out.putLong(commit).putLong(quorumNanos).put(raft).array();
  }
}
