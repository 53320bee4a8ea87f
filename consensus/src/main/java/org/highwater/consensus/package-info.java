/**
 * The replicated log as the rest of a coordinator sees it. {@code supervisor.RatisLog} implements
 * it.
 */
package org.highwater.consensus;
