package org.highwater.lab.check;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SealTimes;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Truth;

/**
 * What {@link FivePromises} must be told besides the answers: what a run's faults leave owed, and
 * what its traffic really was. The simulation and the driver of real processes each know that in
 * their own way.
 */
public interface Terms {
  /** The most that a switch was seen to use of each budget. */
  record Usage(String where, long counters, long bitsPerSecond) {}

  DeviceSet enrolled();

  /** Names an epoch in a finding. */
  String describe(long epoch);

  /** The coordinators that owe this epoch's deadline: none, unless they are a majority. */
  List<String> owingDeadline(long epoch);

  /** The switches that every revision 0 of this epoch must count, unless they are slow. */
  DeviceSet owedInRevisionZero(long epoch);

  /** Those of {@code owed} that {@link SealTimes#mayBeLeftOut} excuses. */
  DeviceSet slowAndSmall(long epoch, DeviceSet owed);

  /** The switches that the last revision of this answer must count. */
  DeviceSet owedInTheEnd(PublishedAnswer answer);

  /** Says why this degraded answer had no right to be, or is empty if it had. */
  Optional<String> objectionToDegraded(PublishedAnswer answer);

  /** The epochs in which a new version of a prefix list may start the query's window again. */
  Set<Long> restartsByList(AcknowledgedQuery query);

  /** One exact count of these reports for each claim, or none if their epoch is not recounted. */
  List<Truth> truths(CountedReports reports, List<Oracle.Claim> claims);

  List<Usage> usages();
}
