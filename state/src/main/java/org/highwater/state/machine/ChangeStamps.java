package org.highwater.state.machine;

import java.util.LinkedHashMap;
import java.util.Map;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.SavedStamps;
import org.highwater.state.message.Token;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that was given up from undoing a later one, by optimistic concurrency control
 * (Kung and Robinson, 1981). Each change that another could undo gets a rising stamp. A request
 * names a stamp that had been given out while its client was still waiting, and is refused if its
 * subject has a higher one. A client that still waits then asks again with the newest stamp. One
 * that has given up does not, and whatever it asked for afterwards has a higher stamp than the
 * request that it left behind. No clock decides anything. Any thread may call the public method.
 */
public final class ChangeStamps {

  /**
   * Older subjects share the stamp of the newest of them, which at worst makes a client ask again.
   * Chosen by hand: far more than can change during one request.
   */
  private static final int MAX_SUBJECTS = 4_096;

  private static final String ENROLLED = "enrolled";
  private static final String RETIRED = "retired";
  private static final String EVERYTHING = "everything";

  private final Map<String, Long> bySubject = new LinkedHashMap<>();
  private long ofOtherSubjects;
  private volatile long last;

  ChangeStamps(SavedStamps saved) {
    last = saved.getLast();
    ofOtherSubjects = saved.getOfOtherSubjects();
    saved.getSubjectsList().forEach(one -> bySubject.put(one.getName(), one.getStamp()));
  }

  public long last() {
    return last;
  }

  /**
   * What the command changes. Null if no command can undo it and it can undo none: ids are never
   * used again, and a cancel or a revocation is for good.
   */
  static @Nullable String subjectOf(Command command, Token token, AlertState alerts) {
    return switch (command.getKindCase()) {
      case EDIT -> "query " + command.getEdit().getQuery();
      case PUT_LIST -> "list " + command.getPutList().getName();
      case REMOVE_LIST -> "list " + command.getRemoveList();
      case PUT_DESTINATION -> "destination " + command.getPutDestination().getName();
      case REMOVE_DESTINATION -> "destination " + command.getRemoveDestination();
      case PUT_MEMBER -> "member " + command.getPutMember().getName();
      case REMOVE_MEMBER -> "member " + command.getRemoveMember();
      case ADD_ALERT_RULE -> rules(token.getOwner(), command.getAddAlertRule());
      case REMOVE_ALERT_RULE ->
          alerts.find(command.getRemoveAlertRule()).map(r -> rules(r.getOwner(), r)).orElse(null);
      case CHANGE_ALERT_RULE ->
          alerts
              .find(command.getChangeAlertRule().getRule().getNumber())
              .map(r -> rules(r.getOwner(), r))
              .orElse(null);
      case DECIDE_ROUTE -> "routes of rule " + command.getDecideRoute().getRule();
      case NAME_DEVICES -> "names";
      case TURN_OVERVIEW_ON, TURN_OVERVIEW_OFF -> "overview";
      case ENROL -> ENROLLED;
      case RETIRE -> RETIRED;
      case RESTORE -> EVERYTHING;
      default -> null;
    };
  }

  void requireUnchangedSince(long stamp, String subject) {
    long changed =
        switch (subject) {
          case EVERYTHING -> last;
          // Only its opposite can undo either, so many switches can be enrolled at once.
          case ENROLLED -> bySubject.getOrDefault(RETIRED, ofOtherSubjects);
          case RETIRED -> bySubject.getOrDefault(ENROLLED, ofOtherSubjects);
          default -> bySubject.getOrDefault(subject, ofOtherSubjects);
        };
    if (changed > stamp) {
      throw new CommandRejectedException(
          Outcome.newBuilder()
              .setCode(Code.SUPERSEDED)
              .setDetail("nothing was saved: another request has changed the same thing since")
              .setLastChange(last)
              .build());
    }
  }

  /** Stamps follow the time, so that a forced start or a restore gives out none a second time. */
  void changed(String subject, long nowMs) {
    last = Math.max(last + 1, nowMs);
    if (subject.equals(EVERYTHING)) {
      bySubject.clear();
      ofOtherSubjects = last;
      return;
    }
    bySubject.remove(subject);
    bySubject.put(subject, last);
    if (bySubject.size() > MAX_SUBJECTS) {
      Map.Entry<String, Long> oldest = bySubject.entrySet().iterator().next();
      ofOtherSubjects = oldest.getValue();
      bySubject.remove(oldest.getKey());
    }
  }

  SavedStamps save() {
    SavedStamps.Builder saved =
        SavedStamps.newBuilder().setLast(last).setOfOtherSubjects(ofOtherSubjects);
    bySubject.forEach(
        (name, stamp) ->
            saved.addSubjects(SavedStamps.Subject.newBuilder().setName(name).setStamp(stamp)));
    return saved.build();
  }

  private static String rules(String owner, AlertRule rule) {
    return "rules of " + owner + " on " + rule.getQuery();
  }
}
