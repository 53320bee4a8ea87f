package org.highwater.coordinator.access;

import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.identity.SecretsCipher;
import org.highwater.state.alert.DestinationUrls;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.Backup;
import org.highwater.state.message.FormerWebhook;
import org.highwater.state.message.Reseal;

/**
 * Keeps destinations' credentials, and their URLs' paths, encrypted in the log and its snapshots.
 * The key comes with each coordinator's own, and is never in a data directory. Any member may lead
 * and must then send alerts, so secrets are encrypted only while all members have that key. Safe
 * for any thread.
 */
public final class DestinationSecrets {
  /** What to do about a destination that {@link #opened} cannot give. */
  public static final String LOCKED =
      "this coordinator's key cannot decrypt its secrets: give the coordinator a new one with \"highwater cert rotate\", or set the destination again";

  /** Begins an encrypted text. The API takes no control character in a URL or a credential. */
  private static final String MARK = "\u0001";

  private static final int FROM_WIRE_VERSION = 10;

  private final ClusterState state;
  private final Supplier<Optional<SecretsCipher>> cipher;

  public DestinationSecrets(ClusterState state, Supplier<Optional<SecretsCipher>> cipher) {
    this.state = state;
    this.cipher = cipher;
  }

  /** With its secrets as they were given, unless this coordinator lacks their key. */
  public Optional<AlertDestination> opened(AlertDestination saved) {
    String server = DestinationUrls.serverOf(saved.getUrl());
    String path = saved.getUrl().substring(server.length());
    return (path.startsWith("/" + MARK) ? opened(path.substring(1)) : Optional.of(path))
        .flatMap(
            openPath ->
                opened(saved.getCredential())
                    .map(
                        credential ->
                            saved.toBuilder()
                                .setUrl(server + openPath)
                                .setCredential(credential)
                                .build()));
  }

  private Optional<String> opened(String text) {
    return text.startsWith(MARK)
        ? cipher.get().flatMap(own -> own.decrypt(text.substring(MARK.length())))
        : Optional.of(text);
  }

  /**
   * The form in which to save what an administrator has given. A URL that is unchanged keeps its
   * saved form, or its webhook would be told that all alerts have ended.
   */
  public AlertDestination toSave(AlertDestination given) {
    AlertDestination next = inForm(given, state.wireVersion());
    return state
        .alerts()
        .destination(given.getName())
        .filter(
            saved -> opened(saved).filter(was -> was.getUrl().equals(given.getUrl())).isPresent())
        .map(saved -> next.toBuilder().setUrl(saved.getUrl()).build())
        .orElse(next);
  }

  /** The same for an unlocked backup, which is to be restored into a cluster of that version. */
  public Backup toSave(Backup given, int wireVersion) {
    return given.toBuilder()
        .setAlerts(
            given.getAlerts().toBuilder()
                .clearDestinations()
                .addAllDestinations(
                    given.getAlerts().getDestinationsList().stream()
                        .map(one -> inForm(one, wireVersion))
                        .toList()))
        .build();
  }

  /**
   * The saved texts that are not in the form that the members call for, and what each should be.
   */
  public Reseal dueChanges() {
    Reseal.Builder changes = Reseal.newBuilder();
    Stream.concat(
            state.alerts().destinations().stream(),
            state.alerts().formerWebhooks().stream().map(FormerWebhook::getDestination))
        .forEach(
            saved -> {
              AlertDestination due =
                  opened(saved).map(open -> inForm(open, state.wireVersion())).orElse(saved);
              if (!due.getUrl().equals(saved.getUrl())) {
                changes.putUrls(saved.getUrl(), due.getUrl());
              }
              if (!due.getCredential().equals(saved.getCredential())) {
                changes.putCredentials(saved.getCredential(), due.getCredential());
              }
            });
    return changes.build();
  }

  private AlertDestination inForm(AlertDestination open, int wireVersion) {
    return cipher
        .get()
        .filter(_ -> wireVersion >= FROM_WIRE_VERSION && state.allMembersDecryptSecrets())
        .map(own -> encrypted(open, own))
        .orElse(open);
  }

  private static AlertDestination encrypted(AlertDestination open, SecretsCipher cipher) {
    AlertDestination.Builder saved = open.toBuilder();
    if (DestinationUrls.hasSecret(open.getUrl())) {
      String server = DestinationUrls.serverOf(open.getUrl());
      saved.setUrl(server + "/" + MARK + cipher.encrypt(open.getUrl().substring(server.length())));
    }
    if (!open.getCredential().isEmpty()) {
      saved.setCredential(MARK + cipher.encrypt(open.getCredential()));
    }
    return saved.build();
  }
}
