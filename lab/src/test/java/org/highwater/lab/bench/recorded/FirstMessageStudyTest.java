package org.highwater.lab.bench.recorded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.highwater.lab.firstmessage.FirstMessageStudy;
import org.highwater.lab.firstmessage.FirstMessageStudy.Row;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.policy.Study;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small form of the study, which throws if any key's exact count is outside its range. */
@Tag("slow")
class FirstMessageStudyTest {
  @Test
  void highFloorsCostAnswersTheirOkAndAssuredOnesCostBytes(@TempDir Path directory)
      throws IOException {
    Workload workload = Workload.parse("kestrel,seed=1,switches=12,load=0.1");
    Load load = new Load(workload, StandardMix.queries(workload, 50), 2, Roles.of(5, 0, 0));
    new Recorder(load, _ -> {}).recordInto(directory);
    StringWriter tables = new StringWriter();

    List<Row> rows =
        FirstMessageStudy.run(
            new Study(workload, 50, 1, 2, true, new PrintWriter(tables)),
            new FleetRecording(directory));

    Row high = first(rows, "0.75", false);
    Row assured = first(rows, "assured", false);
    assertThat(first(rows, "0.75", true).notOk()).as("%s", tables).isLessThan(high.notOk());
    assertThat(assured.notOk()).as("%s", tables).isZero();
    assertThat(assured.bytes()).isGreaterThan(high.bytes());
  }

  private static Row first(List<Row> rows, String floors, boolean usesSketch) {
    return rows.stream()
        .filter(row -> row.floors().equals(floors) && row.usesSketch() == usesSketch)
        .findFirst()
        .orElseThrow();
  }
}
