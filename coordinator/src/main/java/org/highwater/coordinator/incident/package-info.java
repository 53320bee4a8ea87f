/**
 * Folds the alerts of one attack into one incident, and finds out what its traffic is.
 *
 * <p>The leader groups each epoch's listed keys into attacks, adds those to incidents, runs
 * follow-up queries for the worst, and saves the incidents through the log. Reading an epoch again
 * changes nothing, so revisions and a new leader need no other mechanism.
 */
package org.highwater.coordinator.incident;
