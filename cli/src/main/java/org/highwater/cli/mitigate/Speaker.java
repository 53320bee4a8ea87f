package org.highwater.cli.mitigate;

import java.io.IOException;
import java.util.Set;

/**
 * This process's routes at a BGP speaker, which may have others. Each call may be repeated, and
 * takes all of a request's routes, so that the speaker's table is read once for them.
 */
interface Speaker {
  /** For a dry run. */
  Speaker SILENT =
      new Speaker() {
        @Override
        public Set<Route> announce(Set<Route> routes) {
          return Set.of();
        }

        @Override
        public void withdraw(Set<Route> routes) {}

        @Override
        public Set<Route> sent(Set<Route> routes) {
          return Set.of();
        }
      };

  /** Returns those that it left out, since they would replace somebody else's routes. */
  Set<Route> announce(Set<Route> routes) throws IOException;

  void withdraw(Set<Route> routes) throws IOException;

  /** Those that the speaker has as this process's own, and has sent to an established peer. */
  Set<Route> sent(Set<Route> routes) throws IOException;
}
