/** A switch's configuration file. */
package org.highwater.agent.config;
