package org.highwater.coordinator.api;

import io.vertx.core.http.HttpMethod;
import java.util.function.Function;
import org.highwater.coordinator.ledger.message.Role;

/**
 * One row of the API.
 *
 * @param path as in the OpenAPI document: {@code /v1/queries/{id}}
 * @param role the least that may call it; null if it needs no token
 * @param handler runs on a worker thread, and may block
 */
record Endpoint(HttpMethod method, String path, Role role, Function<Call, Reply> handler) {}
