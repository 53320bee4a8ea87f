/** The endpoints of the HTTP API. {@code Endpoints} lists them. */
package org.highwater.coordinator.api.endpoint;
