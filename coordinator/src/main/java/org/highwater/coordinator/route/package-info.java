/** Decides whether answers justify a route, and checks that routes stand at their BGP speakers. */
package org.highwater.coordinator.route;
