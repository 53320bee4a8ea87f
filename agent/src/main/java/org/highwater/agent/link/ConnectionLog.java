package org.highwater.agent.link;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when a coordinator stops and starts taking connections, and nothing of the retries between.
 * A switch with a wrong address has no other way to tell anyone.
 */
public final class ConnectionLog {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLog.class);

  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();

  void failed(String address, Throwable cause) {
    if (unreachable.add(address)) {
      LOG.warn("Cannot reach {}, and will keep trying: {}", address, cause.getMessage());
    }
  }

  void reached(String address) {
    if (unreachable.remove(address)) {
      LOG.info("Reached {}", address);
    }
  }
}
