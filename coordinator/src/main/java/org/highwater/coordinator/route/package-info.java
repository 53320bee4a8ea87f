/** Says how long keys wait for their routes, and checks that those stand at their BGP speakers. */
package org.highwater.coordinator.route;
