/** The API for upgrading nodes and renewing their certificates. */
package org.highwater.coordinator.api.fleet;
