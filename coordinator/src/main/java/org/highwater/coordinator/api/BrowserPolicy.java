package org.highwater.coordinator.api;

import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.core.catalog.Member;

/**
 * What a browser may do: run only the console's own files, and call any coordinator from a page
 * that any other served, so that the console can fail over.
 */
final class BrowserPolicy implements Handler<RoutingContext> {
  private final Backend backend;

  BrowserPolicy(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handle(RoutingContext routing) {
    HttpServerResponse response =
        routing
            .response()
            .putHeader("X-Content-Type-Options", "nosniff")
            .putHeader("Cache-Control", "no-store");
    if (!routing.request().path().startsWith("/v1/")) {
      response
          .putHeader("Referrer-Policy", "no-referrer")
          .putHeader(
              "Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self';"
                  + " img-src 'self' data:; base-uri 'none'; form-action 'none';"
                  + " frame-ancestors 'none'; connect-src 'self' "
                  + String.join(" ", origins()));
    }
    String origin = routing.request().getHeader("Origin");
    if (origin == null || !origins().contains(origin)) {
      routing.next();
      return;
    }
    response
        .putHeader("Access-Control-Allow-Origin", origin)
        .putHeader("Access-Control-Expose-Headers", "Highwater-Cluster, Location, Retry-After")
        .putHeader("Vary", "Origin");
    if (routing.request().method().equals(HttpMethod.OPTIONS)) {
      response
          .putHeader("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
          .putHeader(
              "Access-Control-Allow-Headers",
              "Authorization, Content-Type, Idempotency-Key, Highwater-Cluster, Highwater-Last-Change, Last-Event-ID")
          .putHeader("Access-Control-Max-Age", "600")
          .setStatusCode(204)
          .end();
    } else {
      routing.next();
    }
  }

  private Set<String> origins() {
    Set<String> origins = new TreeSet<>();
    Stream.concat(
            backend.state().catalog().members().stream(), backend.config().coordinators().stream())
        .map(Member::api)
        .map(url -> url.replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2"))
        .forEach(
            origin -> {
              origins.add(origin);
              origins.add(origin.replace("//127.0.0.1:", "//localhost:"));
            });
    return origins;
  }
}
