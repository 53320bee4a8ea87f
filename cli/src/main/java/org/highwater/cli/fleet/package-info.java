/** Commands that show the cluster and its switches. */
package org.highwater.cli.fleet;
