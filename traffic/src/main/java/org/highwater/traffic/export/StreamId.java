package org.highwater.traffic.export;

import java.net.InetAddress;

/**
 * Tells one exporter's streams apart.
 *
 * @param session for flows, the version and source port, to which templates are scoped; for sFlow,
 *     the agent's address, folded
 * @param domain the observation domain, source id or sub-agent
 */
public record StreamId(InetAddress sender, long session, long domain) {
  @Override
  public String toString() {
    return sender.getHostAddress() + " (domain " + domain + ")";
  }
}
