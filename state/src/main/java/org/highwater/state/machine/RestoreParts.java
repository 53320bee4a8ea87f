package org.highwater.state.machine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.RestorePart;

/**
 * Collects a backup that comes in several entries of the log. The parts change nothing until the
 * restore that names them is applied, so a restore is still all or nothing. Only one backup's parts
 * are held at a time. Any thread may call the public method.
 */
public final class RestoreParts {
  private volatile List<RestorePart> held;

  RestoreParts(List<RestorePart> saved) {
    held = saved;
  }

  /** How many of this backup's first parts need not be sent again. */
  public int countOf(long digest) {
    return of(digest).size();
  }

  void add(RestorePart part) {
    List<RestorePart> earlier = of(part.getDigest());
    if (part.getIndex() > earlier.size()) {
      throw displaced();
    }
    if (part.getIndex() == earlier.size()) {
      held = Stream.concat(earlier.stream(), Stream.of(part)).toList();
    }
  }

  /** The whole backup, given what the restore itself carries of it. */
  Backup complete(Backup rest) {
    if (rest.getParts() == 0) {
      return rest;
    }
    if (countOf(rest.getPartsDigest()) != rest.getParts()) {
      throw displaced();
    }
    try {
      return rest.toBuilder()
          .mergeFrom(ByteString.copyFrom(held.stream().map(RestorePart::getData).toList()))
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the parts are not a backup", e);
    }
  }

  void clear() {
    held = List.of();
  }

  List<RestorePart> save() {
    return held;
  }

  private List<RestorePart> of(long digest) {
    List<RestorePart> parts = held;
    return !parts.isEmpty() && parts.get(0).getDigest() == digest ? parts : List.of();
  }

  private static CommandRejectedException displaced() {
    return new CommandRejectedException(
        Code.CONFLICT, "nothing was restored: another backup was being sent at the same time");
  }
}
