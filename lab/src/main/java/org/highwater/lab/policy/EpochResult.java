package org.highwater.lab.policy;

import java.util.List;
import java.util.function.ToIntFunction;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.TrafficStats;
import org.highwater.lab.oracle.Oracle.Claim;

/**
 * One simulated epoch.
 *
 * @param frameBytes sent by all switches, without TLS, TCP or control messages
 * @param drainMs how long after the close the last switch finished sending
 * @param reports read by the coordinators
 * @param downstreamBytes of polling requests
 */
public record EpochResult(
    List<Claim> claims,
    List<TrafficStats> stats,
    long frameBytes,
    long busiestFrameBytes,
    long drainMs,
    long reports,
    long downstreamBytes) {

  public int ok() {
    return claims.size() - notOk().size();
  }

  public List<Claim> notOk() {
    return claims.stream().filter(claim -> claim.answer().status() != Answer.Status.OK).toList();
  }

  public int listedKeys() {
    return claims.stream().mapToInt(claim -> claim.answer().keys().size()).sum();
  }

  public int highest(ToIntFunction<TrafficStats> amount) {
    return stats.stream().mapToInt(amount).max().orElse(0);
  }
}
