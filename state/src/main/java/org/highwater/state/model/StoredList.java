package org.highwater.state.model;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.state.message.Role;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.Token;

/**
 * One version of a prefix list.
 *
 * @param owner who first saved a list of this name
 * @param earliestEpoch its first epoch, unless the switches are slow to get it
 */
public record StoredList(ListVersion version, String owner, long savedAtMs, long earliestEpoch) {
  public StoredList with(ListVersion other) {
    return new StoredList(other, owner, savedAtMs, earliestEpoch);
  }

  public boolean mayBeChangedBy(Token token) {
    return token.getRole() == Role.ADMINISTRATOR || owner.equals(token.getOwner());
  }

  public boolean has(PrefixList content) {
    return has(content.encoded());
  }

  public boolean has(ByteBuffer encoded) {
    return requireNonNull(version.content()).encoded().equals(encoded);
  }

  public static StoredList load(SavedList saved) {
    PrefixList content = PrefixList.decode(saved.getContent().toByteArray());
    return new StoredList(
        new ListVersion(
            saved.getId(),
            saved.getName(),
            saved.getNumber(),
            saved.getFirstEpoch(),
            saved.getLastEpoch(),
            saved.getContent().size(),
            content),
        saved.getOwner(),
        saved.getSavedAtMs(),
        saved.getEarliestEpoch());
  }

  public SavedList save() {
    return head().toBuilder()
        .setContent(UnsafeByteOperations.unsafeWrap(requireNonNull(version.content()).encoded()))
        .build();
  }

  /** Without its content. */
  public SavedList head() {
    return SavedList.newBuilder()
        .setId(version.id())
        .setName(version.name())
        .setNumber(version.number())
        .setFirstEpoch(version.firstEpoch())
        .setLastEpoch(version.lastEpoch())
        .setOwner(owner)
        .setSavedAtMs(savedAtMs)
        .setEarliestEpoch(earliestEpoch)
        .build();
  }
}
