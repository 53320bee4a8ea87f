package org.highwater.wire.link;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Looks up the hosts that a {@link TlsConnection} dials. Netty's default would block the socket's
 * thread for as long as a name server takes, so this asks the system's resolver on other threads,
 * one at a time for each host.
 *
 * <p>If that fails or is slow, the host's last address is used, as in RFC 8767. A stale address is
 * harmless, since only a certificate says who has been reached. Safe for any thread.
 */
final class HostNames extends AddressResolverGroup<InetSocketAddress> {
  static final HostNames SYSTEM = new HostNames();

  /** The most that a dead name server adds to dialling a known host. Chosen by hand. */
  private static final int FRESH_WAIT_MS = 50;

  private final Executor threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));
  private final Map<String, CompletableFuture<InetAddress>> lookups = new ConcurrentHashMap<>();
  private final Map<String, InetAddress> lastFound = new ConcurrentHashMap<>();

  private HostNames() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        answer(host, promise, Function.identity());
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        answer(host, promise, List::of);
      }
    }.asAddressResolver();
  }

  private <T> void answer(String host, Promise<T> promise, Function<InetAddress, T> form) {
    find(host)
        .whenComplete(
            (address, failure) -> {
              if (failure == null) {
                promise.trySuccess(form.apply(address));
              } else {
                promise.tryFailure(failure);
              }
            });
  }

  private CompletableFuture<InetAddress> find(String host) {
    InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(host);
    if (numeric != null) {
      return CompletableFuture.completedFuture(numeric);
    }
    InetAddress last = lastFound.get(host);
    CompletableFuture<InetAddress> fresh =
        lookups.compute(host, (name, begun) -> begun == null || begun.isDone() ? ask(name) : begun);
    return last == null
        ? fresh
        : fresh
            .exceptionally(failure -> last)
            .completeOnTimeout(last, FRESH_WAIT_MS, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<InetAddress> ask(String host) {
    CompletableFuture<InetAddress> result = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            InetAddress found = InetAddress.getByName(host);
            lastFound.put(host, found);
            result.complete(found);
          } catch (UnknownHostException | RuntimeException e) {
            result.completeExceptionally(new UnknownHostException("unknown host " + host));
          }
        });
    return result;
  }
}
