package org.highwater.coordinator.access;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.state.message.Role;

/** What a token may say, whether an administrator issues it or a person signs on. */
public final class TokenTerms {
  /** The pattern of an owner's name. */
  public static final String OWNER = "[\\w.@+-]{1,64}";

  /** A tenth of the 500 queries that a cluster is sized for. */
  public static final int DEFAULT_MAX_QUERIES = 50;

  /** Chosen, not measured: it takes four owners to fill a budget. */
  public static final double DEFAULT_MAX_SHARE = 0.25;

  private TokenTerms() {}

  public static Optional<Role> role(String label) {
    return Stream.of(Role.VIEWER, Role.OPERATOR, Role.ADMINISTRATOR)
        .filter(role -> role.name().toLowerCase(Locale.ROOT).equals(label))
        .findAny();
  }
}
