package org.highwater.state.alert;

import java.util.Optional;
import org.highwater.core.route.RouteAction;
import org.highwater.state.message.AlertDestination;

/** What kind of receiver a saved {@link AlertDestination} is. */
public sealed interface Destination {
  /** Gets every alert as an event, in order. */
  record Webhook() implements Destination {}

  /** Gets each alert's present state, as a lease that lapses unless it is renewed. */
  record Alertmanager() implements Destination {}

  /** {@code highwater mitigate}, which takes leases as Alertmanager does, and announces routes. */
  record Mitigator(RouteAction action) implements Destination {}

  static Destination of(AlertDestination saved) {
    return switch (saved.getKind()) {
      case WEBHOOK -> new Webhook();
      case ALERTMANAGER -> new Alertmanager();
      case BLACKHOLE -> new Mitigator(RouteAction.BLACKHOLE);
      case FLOWSPEC -> new Mitigator(RouteAction.FLOWSPEC);
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("a destination of kind " + saved.getKindValue());
    };
  }

  default boolean holdsLeases() {
    return switch (this) {
      case Webhook _ -> false;
      case Alertmanager _, Mitigator _ -> true;
    };
  }

  /** The routes that it announces, if any. */
  default Optional<RouteAction> routes() {
    return switch (this) {
      case Webhook _, Alertmanager _ -> Optional.empty();
      case Mitigator mitigator -> Optional.of(mitigator.action());
    };
  }
}
