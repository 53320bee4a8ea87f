/** Reads the YAML files and addresses that configure switches and coordinators. */
package org.highwater.wire.config;
