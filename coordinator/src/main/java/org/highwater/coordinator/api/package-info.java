/**
 * The HTTP API. {@code Endpoints} lists it, and {@code Dispatcher} takes each request to its
 * endpoint.
 */
package org.highwater.coordinator.api;
