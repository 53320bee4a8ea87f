/** A switch's part of early notices: it reports keys as they cross their local thresholds. */
package org.highwater.agent.early;
