package org.highwater.consensus;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.highwater.core.revocation.Revocation;

/** What the log's commands are applied to. One thread calls it at a time. */
public interface ReplicatedState {
  /** A file of a saved state is no longer as it was written. */
  final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(Path file, String sign) {
      super(file + " is damaged: " + sign);
    }
  }

  /** Must be deterministic. Indexes rise, with gaps. */
  byte[] apply(long index, byte[] command);

  /**
   * The part of a result of {@link #apply} that no later release may change. Nodes compare these,
   * and one that differs from the majority stops serving.
   */
  default byte[] verdictIn(byte[] result) {
    return result;
  }

  /** Writes everything applied so far, durably, as plain files in a directory that it creates. */
  void saveTo(Path directory) throws IOException;

  /**
   * Holds one file of a saved state to the checksums that it was written with, which may have been
   * long before {@link #saveTo}. For any thread.
   *
   * @throws DamagedFileException if it fails them
   */
  void verify(Path file) throws IOException;

  /**
   * Replaces the state with one that {@link #saveTo} wrote, here or on another node. The state is
   * empty at the start of a process, until this is called or commands are applied.
   */
  void loadFrom(Path directory) throws IOException;

  /**
   * Deletes the files that it keeps for itself, to make room for a snapshot. Reads may fail from
   * now until {@link #loadFrom}, and no command is applied.
   */
  void releaseDisk() throws IOException;

  /** The serial numbers of the certificates that the state has as revoked. For any thread. */
  Set<BigInteger> revoked();

  /** Those that came with a signature, as the same object until they change. For any thread. */
  List<Revocation> signedRevocations();

  /** These are all that this node knows to be revoked, from any source. It must not block. */
  void onRevoked(Set<BigInteger> serials);
}
