package org.highwater.state.alert;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.state.message.AlertPage;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.PagedAlerts;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Keys;
import org.highwater.state.store.Table;
import org.highwater.state.store.Tables;

/**
 * Keeps the middle of long queues on disk, each as a linked list of pages. A chain takes memory
 * only for its unpaired events, which are about two for each key that its rule follows at once.
 *
 * <p>Pages are numbered by the alerts that have been written to all chains. The disk is freed from
 * the oldest page on, so a difference of numbers says how many alerts it holds. Only the log's
 * thread uses it.
 */
final class AlertPages {
  /** A chain's oldest alerts, and what is left of it. */
  record Taken(List<QueuedAlert> alerts, PagedAlerts rest) {}

  private final Tables store;
  private long lastPage;

  AlertPages(Tables store, long lastPage) {
    this.store = store;
    this.lastPage = lastPage;
  }

  long lastPage() {
    return lastPage;
  }

  PagedAlerts append(PagedAlerts chain, List<QueuedAlert> alerts) {
    PagedAlerts.Builder longer = chain.toBuilder();
    if (chain.getCount() == 0) {
      lastPage++;
      longer.setFirstPage(lastPage).setNextPage(lastPage);
    }
    lastPage += alerts.size();
    AlertPage page = AlertPage.newBuilder().addAllAlerts(alerts).setNextPage(lastPage).build();
    store.write(
        new Changes().put(Table.ALERT_PAGES, Keys.of(longer.getNextPage()), page.toByteArray()));
    Map<AlertIdentity, QueuedAlert> unpaired = unpairedIn(chain);
    for (QueuedAlert alert : alerts) {
      AlertIdentity identity = AlertIdentity.of(alert.getTrack());
      if (unpaired.remove(identity) == null && hasTwoHalves(alert)) {
        unpaired.put(identity, alert);
      }
    }
    return longer
        .setNextPage(lastPage)
        .setCount(chain.getCount() + alerts.size())
        .clearUnpaired()
        .addAllUnpaired(unpaired.values())
        .build();
  }

  Taken takeFirst(PagedAlerts chain) {
    AlertPage page = read(chain.getFirstPage());
    Map<AlertIdentity, QueuedAlert> unpaired = unpairedIn(chain);
    for (QueuedAlert alert : page.getAlertsList()) {
      AlertIdentity identity = AlertIdentity.of(alert.getTrack());
      if (unpaired.remove(identity) == null && hasTwoHalves(alert)) {
        // Its other half stays behind.
        unpaired.put(identity, alert.toBuilder().setFiring(!alert.getFiring()).build());
      }
    }
    return new Taken(
        page.getAlertsList(),
        chain.toBuilder()
            .setFirstPage(page.getNextPage())
            .setCount(chain.getCount() - page.getAlertsCount())
            .clearUnpaired()
            .addAllUnpaired(unpaired.values())
            .build());
  }

  void dropBelow(long page) {
    store.write(new Changes().dropBelow(Table.ALERT_PAGES, page));
  }

  private static boolean hasTwoHalves(QueuedAlert alert) {
    return alert.getTrack().getKind() != AlertTrack.Kind.FOLDED;
  }

  private static Map<AlertIdentity, QueuedAlert> unpairedIn(PagedAlerts chain) {
    Map<AlertIdentity, QueuedAlert> unpaired = new LinkedHashMap<>();
    chain.getUnpairedList().forEach(one -> unpaired.put(AlertIdentity.of(one.getTrack()), one));
    return unpaired;
  }

  private AlertPage read(long number) {
    try {
      return AlertPage.parseFrom(
          requireNonNull(store.get(Table.ALERT_PAGES, Keys.of(number)), "a page of alerts"));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
