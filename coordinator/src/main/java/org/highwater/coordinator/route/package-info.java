/** Checks that the routes which mitigate attacks still stand at their BGP speakers. */
package org.highwater.coordinator.route;
