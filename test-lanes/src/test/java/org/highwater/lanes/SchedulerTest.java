package org.highwater.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final List<Integer> CORES = List.of(2, 3, 8, 9, 10);

  @Test
  void everyJobRunsOnceOnCoresThatNoOtherHolds() throws Exception {
    List<Job> jobs = IntStream.range(0, 60).mapToObj(i -> job("job" + i, 1 + i % 7)).toList();
    Set<Integer> held = ConcurrentHashMap.newKeySet();
    List<Job> ran = new CopyOnWriteArrayList<>();

    Scheduler.run(
        jobs,
        CORES,
        (job, cores) -> {
          assertThat(cores).hasSize(Math.min(job.cores(), CORES.size())).isSubsetOf(CORES);
          cores.forEach(core -> assertThat(held.add(core)).isTrue());
          Thread.sleep(2);
          ran.add(job);
          cores.forEach(held::remove);
        });

    assertThat(ran).containsExactlyInAnyOrderElementsOf(jobs);
  }

  @Test
  void aNarrowJobTakesTheCoresThatTheNextWideOneCannotUse() throws Exception {
    CountDownLatch narrowRan = new CountDownLatch(1);

    Scheduler.run(
        List.of(job("wide", 3), job("next", 3), job("narrow", 2)),
        CORES,
        (job, _) -> {
          if (job.name().equals("narrow")) {
            narrowRan.countDown();
          }
          assertThat(narrowRan.await(30, TimeUnit.SECONDS)).isTrue();
        });
  }

  private static Job job(String name, int cores) {
    return new Job(name, cores, Path.of(""), List.of());
  }
}
