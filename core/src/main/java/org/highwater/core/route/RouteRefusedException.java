package org.highwater.core.route;

/** A query or an alert that must not become a route. The message completes "refused, since". */
public final class RouteRefusedException extends Exception {
  public RouteRefusedException(String reason) {
    super(reason);
  }
}
