package org.highwater.state.history;

import org.highwater.core.history.Resolution;
import org.highwater.state.message.Backup;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.model.StoredQuery;

/**
 * The series of a backup of 0.2.0, which does not say what its history holds. Each kept query is
 * presumed to have points from its submission to the backup, until a history names the true runs.
 */
public final class UnnamedSeries {
  /** Of a presumed run. */
  static final long RUN_ID = 0;

  private UnnamedSeries() {}

  /** Call it before the backup enters the log, so that earlier restores keep their outcomes. */
  public static Backup presumedIn(Backup backup) {
    if (backup.getNamesSeries() || backup.getSeriesCount() > 0) {
      return backup;
    }
    Backup.Builder named = backup.toBuilder();
    long endMinute = backup.getTakenAtMs() / Resolution.MS_A_MINUTE;
    for (StoredQuery query :
        backup.getQueries().getQueriesList().stream().map(StoredQuery::load).toList()) {
      long firstMinute = query.first().receipt().getSubmittedAtMs() / Resolution.MS_A_MINUTE;
      if (query.planned().query().isKept() && firstMinute < endMinute) {
        named.addSeries(
            SavedSeries.newBuilder()
                .setQuery(query.number())
                .setKeepDays(query.planned().query().keepDays())
                .addRuns(
                    SeriesRun.newBuilder()
                        .setId(RUN_ID)
                        .setFirstMinute(firstMinute)
                        .setEndMinute(endMinute)));
      }
    }
    return named.build();
  }
}
