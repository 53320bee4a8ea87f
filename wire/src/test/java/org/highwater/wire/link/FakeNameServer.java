package org.highwater.wire.link;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The JVM's resolver in these tests. It answers for some hosts when a test says so. */
public final class FakeNameServer extends InetAddressResolverProvider {
  private static final Map<String, CompletableFuture<InetAddress>> ANSWERS =
      new ConcurrentHashMap<>();

  static {
    Security.setProperty("networkaddress.cache.ttl", "0");
  }

  /** From now on, lookups of that host wait for the result. */
  static CompletableFuture<InetAddress> answerFor(String host) {
    CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    ANSWERS.put(host, answer);
    return answer;
  }

  @Override
  public InetAddressResolver get(Configuration system) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        CompletableFuture<InetAddress> answer = ANSWERS.get(host);
        return answer == null
            ? system.builtinResolver().lookupByName(host, policy)
            : Stream.of(answer.join());
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return system.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "fake";
  }
}
