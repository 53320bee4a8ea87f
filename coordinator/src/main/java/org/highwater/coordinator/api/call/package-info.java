/** A request, a reply, and what an endpoint may use to get from one to the other. */
package org.highwater.coordinator.api.call;
