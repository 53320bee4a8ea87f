/** A coordinator's configuration file. */
package org.highwater.coordinator.config;
