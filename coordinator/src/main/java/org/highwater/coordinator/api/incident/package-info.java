/** The endpoints for incidents, and for the routes that mitigate them. */
package org.highwater.coordinator.api.incident;
