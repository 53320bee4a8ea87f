package org.highwater.traffic.export;

import java.net.InetAddress;

/**
 * Tells one exporter's streams apart.
 *
 * @param port for flows, the source port, to which templates are scoped; 0 for sFlow
 * @param session for flows, the protocol's version; for sFlow, the agent's address, folded
 * @param domain the observation domain, source id or sub-agent
 */
public record StreamId(InetAddress sender, int port, long session, long domain) {
  public boolean differsOnlyInPort(StreamId other) {
    return port != other.port
        && equals(new StreamId(other.sender, port, other.session, other.domain));
  }

  public boolean differsOnlyInDomain(StreamId other) {
    return domain != other.domain
        && equals(new StreamId(other.sender, other.port, other.session, domain));
  }

  /** Has a new stream of this name share with an earlier one whatever holds for both. */
  public void join(ExportStream stream, StreamId otherId, ExportStream other) {
    if (differsOnlyInDomain(otherId)) {
      stream.join(other);
    }
    if (sender.equals(otherId.sender)) {
      stream.joinSender(other);
    }
  }

  @Override
  public String toString() {
    return sender.getHostAddress() + " (domain " + domain + ")";
  }
}
