package org.highwater.state.alert;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.FormerWebhook;
import org.highwater.state.message.SentAlert;

/**
 * The webhooks that were replaced while they held alerts as firing. Each is kept until it has heard
 * the end of those. The log's thread changes them, and any thread may read.
 */
public final class FormerWebhooks {
  /** Bounds the state if a script changes a URL over and over. The first to hear are kept. */
  private static final int MAX_PER_DESTINATION = 8;

  private volatile List<FormerWebhook> all;

  public FormerWebhooks(List<FormerWebhook> saved) {
    all = List.copyOf(saved);
  }

  public List<FormerWebhook> all() {
    return all;
  }

  public void add(FormerWebhook former) {
    String name = former.getDestination().getName();
    long others = all.stream().filter(one -> one.getDestination().getName().equals(name)).count();
    if (former.getFiringCount() > 0 && others < MAX_PER_DESTINATION) {
      List<FormerWebhook> more = new ArrayList<>(all);
      more.add(former);
      all = List.copyOf(more);
    }
  }

  public void settle(FormerWebhook told) {
    String url = told.getDestination().getUrl();
    Set<SentAlert> ended = Set.copyOf(told.getFiringList());
    all =
        all().stream()
            .map(one -> one.getDestination().getUrl().equals(url) ? without(ended, one) : one)
            .filter(one -> one.getFiringCount() > 0)
            .toList();
  }

  private static FormerWebhook without(Set<SentAlert> ended, FormerWebhook former) {
    return former.toBuilder()
        .clearFiring()
        .addAllFiring(former.getFiringList().stream().filter(one -> !ended.contains(one)).toList())
        .build();
  }

  public void changeDestinations(UnaryOperator<AlertDestination> change) {
    all =
        all().stream()
            .map(one -> one.toBuilder().setDestination(change.apply(one.getDestination())).build())
            .toList();
  }

  public void removeAllOf(String destination) {
    all =
        all().stream().filter(one -> !one.getDestination().getName().equals(destination)).toList();
  }
}
