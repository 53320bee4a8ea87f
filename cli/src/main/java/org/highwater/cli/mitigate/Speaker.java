package org.highwater.cli.mitigate;

import java.io.IOException;

/** This process's routes at a BGP speaker, which may have others. Each call may be repeated. */
interface Speaker {
  /** For a dry run. */
  Speaker SILENT =
      new Speaker() {
        @Override
        public boolean announce(Route route) {
          return true;
        }

        @Override
        public void withdraw(Route route) {}

        @Override
        public boolean holds(Route route) {
          return false;
        }
      };

  /** Returns false, and changes nothing, if it would replace somebody else's route. */
  boolean announce(Route route) throws IOException;

  void withdraw(Route route) throws IOException;

  /** Whether the speaker has the route now, as this process's own. */
  boolean holds(Route route) throws IOException;
}
