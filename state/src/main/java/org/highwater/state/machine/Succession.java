package org.highwater.state.machine;

import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.state.message.AuditEntry;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Begin;
import org.highwater.state.message.ConfirmStart;
import org.highwater.state.message.Form;
import org.highwater.state.message.Lifecycle;
import org.highwater.state.message.UnconfirmedStart;

/**
 * Turns one cluster's state into the first state of the next.
 *
 * <p>The founder's clock names no epoch. Whatever depends on the time waits for {@link #begin},
 * whose timestamp the new cluster's voters and switches have agreed on.
 */
final class Succession {
  /**
   * A provisional restore that is older than this is taken for a slow clock's. If it was right,
   * only answers without a contributor are given up, and the default retention has passed for the
   * first.
   */
  private static final long OLDEST_RESTORE_MS = 3_600_000;

  private final StateParts parts;

  Succession(StateParts parts) {
    this.parts = parts;
  }

  void afterLoss(Form form) {
    parts.cluster.replaceMembers(form.getCluster().getMembersList());
    parts.cluster.revokeAsIn(form.getCluster());
    audit("forced_start", form);
    parts.alerts.noteRestart(parts.alerts.destinations());
    parts.tokens.suspendAll();
    parts.tokens.issue(StateParts.firstToken(form).setCreatedAtMs(form.getUnixMs()).build());
    // A backup that was waiting for Begin goes on waiting.
    parts.lifecycle =
        parts.lifecycle.toBuilder()
            .setAwaitsBegin(true)
            .clearSealedAs()
            .clearPredecessors()
            .build();
  }

  /** The switches are enrolled at once, since their clocks are needed. */
  void fromBackup(Form form, Backup backup) {
    audit("offline_restore", form);
    parts.raiseWireVersion(backup.getCluster().getWireVersion(), form.getUnixMs());
    parts.cluster.restore(backup.getCluster());
    parts.cluster.restoreCertificates(backup.getCluster());
    parts.alerts.noteRestart(backup.getAlerts().getDestinationsList());
    parts.noteInstalled(backup.getInstalledSwitches());
    parts.lifecycle =
        Lifecycle.newBuilder()
            .setAwaitsBegin(true)
            .setBackup(TokenState.suspendedIn(backup))
            .build();
  }

  /** The lost history may have given out the next numbers. */
  private void audit(String action, Form form) {
    parts.audit.skipNumbers(last -> StateParts.skip(last, form.getUnixMs()));
    parts.audit.add(AuditEntry.newBuilder().setTimeMs(form.getUnixMs()).setAction(action));
  }

  void afterSeal(List<Member> members) {
    parts.cluster.replaceVoters(members.stream().map(MembershipState::saved).toList());
    parts.lifecycle =
        parts.lifecycle.toBuilder()
            .clearSealedAs()
            .addPredecessors(parts.lifecycle.getSealedAs())
            .build();
  }

  /**
   * Does nothing if the cluster has begun.
   *
   * @param publish shows the new plan to readers, before they are told that the cluster has begun
   */
  void begin(Begin begin, long nowMs, Runnable publish) {
    parts.answers.unconfirmedStart().ifPresent(start -> confirm(start, nowMs));
    if (parts.lifecycle.hasBackup()) {
      new RequestApplier(parts).restoreAt(parts.lifecycle.getBackup(), nowMs);
    } else if (parts.lifecycle.getAwaitsBegin()) {
      parts.correctTime(nowMs);
      parts.bringForward(nowMs, nowMs);
      parts.closeLostEpochs(nowMs);
      if (!begin.getKeepsSwitches()) {
        parts.installedSwitches = DeviceSet.EMPTY;
      }
    }
    publish.run();
    parts.lifecycle = parts.lifecycle.toBuilder().clearAwaitsBegin().clearBackup().build();
  }

  /** For a provisional restore, or a forced start that was upgraded while it waited for clocks. */
  private void confirm(UnconfirmedStart start, long nowMs) {
    parts.correctTime(nowMs);
    long ageMs = nowMs - start.getBeganMs();
    if (start.getProvisional() && ageMs >= 0 && ageMs <= OLDEST_RESTORE_MS) {
      parts.answers.confirm();
      return;
    }
    parts.confirmStart(
        ConfirmStart.newBuilder()
            .setBeganMs(start.getBeganMs())
            .setWasWrong(true)
            .setBringsForward(true)
            .setPostponesPending(true)
            .build(),
        nowMs);
  }
}
