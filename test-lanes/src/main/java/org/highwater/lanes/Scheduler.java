package org.highwater.lanes;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs jobs on disjoint sets of cores, by list scheduling (Graham, 1966): whenever cores are free,
 * the first waiting job that fits starts. A job that asks for more cores than exist gets them all.
 */
final class Scheduler {
  /** Runs one job to its end. */
  interface Runner {
    void run(Job job, List<Integer> cores) throws Exception;
  }

  private Scheduler() {}

  static void run(List<Job> inOrder, Collection<Integer> cores, Runner runner)
      throws InterruptedException, ExecutionException {
    List<Job> waiting = new ArrayList<>(inOrder);
    TreeSet<Integer> free = new TreeSet<>(cores);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var finished = new ExecutorCompletionService<List<Integer>>(threads);
      for (int left = inOrder.size(); left > 0; left--) {
        for (Iterator<Job> next = waiting.iterator(); next.hasNext(); ) {
          Job job = next.next();
          int needed = Math.min(job.cores(), cores.size());
          if (needed <= free.size()) {
            next.remove();
            List<Integer> taken = free.stream().limit(needed).toList();
            taken.forEach(free::remove);
            finished.submit(
                () -> {
                  runner.run(job, taken);
                  return taken;
                });
          }
        }
        free.addAll(finished.take().get());
      }
    }
  }
}
